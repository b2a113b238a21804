package pb

var (
	// ErrWrongStore is completed with the store's routing hints before it is sent.
	ErrWrongStore = NewFailure(Failure_WRONG_STORE, "store does not lead the shard")
	// ErrPending tells the client to repeat its request.
	ErrPending = NewFailure(Failure_PENDING, "request is waiting for a lock or a shard operation")
)
