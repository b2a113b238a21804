package multiraft

import "github.com/cutwater/cutwater/internal/queue"

// registrar merges the requests of all groups to a service outside the node. It has one call in
// flight, and the next call has all requests that have arrived since.
type registrar[Request, Response any] struct {
	pending *queue.Queue[registrarRequest[Request, Response]]
}

type registrarRequest[Request, Response any] struct {
	group   *Group
	request Request
	onDone  func(Response)
}

// startRegistrar runs a registrar until host closes. callService returns one response for each
// request, in order, and fails only when the node stops.
func startRegistrar[Request, Response any](host *Host, callService func([]Request) ([]Response, error)) registrar[Request, Response] {
	r := registrar[Request, Response]{pending: queue.New[registrarRequest[Request, Response]]()}
	host.loops.Go(func() { r.serveRequests(host.closing, callService) })
	return r
}

// submitRequest passes the response to onDone on the event loop, unless group has stopped by then.
func (r registrar[Request, Response]) submitRequest(group *Group, request Request, onDone func(Response)) {
	r.pending.Push(registrarRequest[Request, Response]{group, request, onDone})
}

func (r registrar[Request, Response]) serveRequests(closing <-chan struct{}, callService func([]Request) ([]Response, error)) {
	for {
		select {
		case <-r.pending.Ready():
		case <-closing:
			return
		}
		batch := r.pending.Take()
		if len(batch) == 0 {
			continue
		}
		requests := make([]Request, len(batch))
		for index, pending := range batch {
			requests[index] = pending.request
		}
		responses, err := callService(requests)
		if err != nil {
			return
		}
		for index, pending := range batch {
			pending.group.enqueueEvent(func() { pending.onDone(responses[index]) })
		}
	}
}
