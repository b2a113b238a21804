package server

import (
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// keepAliveTimer expires once a client has waited for timing.StreamKeepAliveInterval without a
// message. So a stream whose requests get their responses within that interval causes no
// keep-alive and no wake-up. It is safe for concurrent use.
type keepAliveTimer struct {
	timer           *time.Timer
	isClientWaiting func() bool

	mutex     sync.Mutex
	isRunning bool
}

func newKeepAliveTimer(isClientWaiting func() bool) *keepAliveTimer {
	return &keepAliveTimer{timer: time.NewTimer(timing.StreamKeepAliveInterval), isClientWaiting: isClientWaiting, isRunning: true}
}

// start must follow each change that makes isClientWaiting true. It does not postpone a running timer.
func (k *keepAliveTimer) start() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isRunning {
		k.isRunning = true
		k.timer.Reset(timing.StreamKeepAliveInterval)
	}
}

// restart must follow each message and each expiry. It stops the timer unless the client is waiting.
func (k *keepAliveTimer) restart() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.isRunning = k.isClientWaiting(); k.isRunning {
		k.timer.Reset(timing.StreamKeepAliveInterval)
	} else {
		k.timer.Stop()
	}
}
