package rpc

// MaxItemBytes bounds one request or response, and leaves room for the other fields of
// its batch. A sender refuses a larger one, which would end the stream for all its users.
const MaxItemBytes = maxMessageBytes - MaxBatchBytes
