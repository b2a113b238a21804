package client

import (
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// sealedInternals gives internals to packages admin and workerclient.
type sealedInternals = sealed.Value[internals]

// internals has the operations that need the types of the wire protocol.
type internals struct{ client *Client }

func (i internals) GetRouter() *routing.Router { return i.client.router }

func (internals) ConvertError(err error) error { return convertError(err) }

func (internals) ValidateTable(table string) error { return validateTable(table) }

func (internals) GetSpan(rows Range) (start, end []byte, err error) { return rows.getSpan() }

func (internals) ValidateSubscription(subscription Subscription) error {
	_, _, err := subscription.getSpan()
	return err
}

func (internals) BuildObservedColumn(subscription Subscription, registrationTimestamp, now Timestamp) *pb.ObservedColumn {
	return subscription.buildColumn(registrationTimestamp, now)
}

// BeginAt starts a transaction at a timestamp that was allocated for it alone.
func (i internals) BeginAt(startTimestamp uint64, takeCells func([]Key, []*pb.Cell)) *Transaction {
	transaction := i.client.newTransaction(startTimestamp)
	transaction.takeCells = takeCells
	return transaction
}
