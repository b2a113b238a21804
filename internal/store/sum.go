package store

import (
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// readWithSum serves a read. If it has a sum column, that counter is read first,
// and fixes the timestamp of the rest.
func (l *leader) readWithSum(c call, request *pb.ReadRequest) (*pb.ReadResponse, error) {
	if len(request.SumColumn) == 0 {
		return l.read(c, request)
	}
	sumCall := c
	sumCall.Request = &pb.Request{Id: c.Id, Start: c.Start, End: mvcc.GetSuccessor(c.Start)}
	sum, err := l.read(sumCall, &pb.ReadRequest{
		Timestamp: request.Timestamp, MinTimestamp: request.MinTimestamp, PreferredTimestamp: request.PreferredTimestamp, IsCounter: true,
		Keys: []*pb.Cell{{Row: c.Start, Column: request.SumColumn}},
	})
	if err != nil || sum.IsRestart {
		return sum, err
	}
	request.Timestamp = sum.Timestamp
	response, err := l.read(c, request)
	if err == nil {
		response.Sum = sum.Cells[0]
	}
	return response, err
}
