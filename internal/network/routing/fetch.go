package routing

import (
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// fetchResponse finishes e with the large response that the store holds under id. It uses the
// connection for such responses, and that of c if the other fails. It does so even if e is
// abandoned, since that frees the store's memory.
func (c *storeClient) fetchResponse(id uint64, e *exchange) {
	request, done := &pb.Request{Body: &pb.Request_FetchResponse{FetchResponse: id}}, make(chan *exchange, 1)
	fetch := &exchange{ctx: c.router.ctx, done: done}
	fetcher, err := c.router.openStoreClient(storeClientKey{address: rpc.GetAddress(c.connection), isFetch: true})
	if err == nil {
		fetcher.send(request, fetch)
		err = (<-done).err
	}
	if _, isFailure := GetFailureCode(err); err != nil && !isFailure {
		fetch = &exchange{ctx: c.router.ctx, done: done}
		c.send(request, fetch)
		<-done
	}
	e.finish(fetch.response, fetch.err)
}
