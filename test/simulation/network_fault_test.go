package simulation

import (
	"time"

	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// blockLinks lets no byte pass between two sets of processes until unblock is called.
func (s *simulation) blockLinks(first, second []*process) (unblock func()) {
	unblockOutbound := s.network.Block(listNames(first), listNames(second))
	unblockInbound := s.network.Block(listNames(second), listNames(first))
	return func() {
		unblockOutbound()
		unblockInbound()
	}
}

// addSymmetricRule applies rule to both directions between two sets of processes.
func (s *simulation) addSymmetricRule(rule network.Rule, first, second []*process) (removeRule func()) {
	rule.From, rule.To = listNames(first), listNames(second)
	removeOutbound := s.addRule(rule)
	rule.From, rule.To = rule.To, rule.From
	removeInbound := s.addRule(rule)
	return func() {
		removeOutbound()
		removeInbound()
	}
}

// blockMessages differs from blockLinks in that Raft messages are lost, not delayed.
func (s *simulation) blockMessages(first, second []*process) (unblock func()) {
	return s.addSymmetricRule(network.Rule{BlocksMessages: true}, first, second)
}

// drawSides returns two disjoint sets in random order. Unless they cover all processes,
// clients can still reach a leader that has been deposed.
func (f *fault) drawSides() (first, second []*process) {
	first = f.drawTargets()
	second = excludeProcesses(operator.Choose(f.random, f.processes, f.listProcesses(nodeRoles...), f.drawProcesses(4, nodeRoles...)), first)
	if f.random.IntN(2) == 0 {
		return second, first
	}
	return first, second
}

func (f *fault) partitionNetwork() {
	first, second := f.drawSides()
	defer f.recordStart(first, "peers", listNames(second))()
	defer f.blockLinks(first, second)()
	f.waitForHealing()
}

// partitionOneWay blocks either all bytes, and so new connections in both directions, or
// only the messages on connections that stay healthy.
func (f *fault) partitionOneWay() {
	senders, receivers := f.drawSides()
	blocksBytes := f.random.IntN(2) == 0
	defer f.recordStart(senders, "receivers", listNames(receivers), "blocks_bytes", blocksBytes)()
	if blocksBytes {
		defer f.network.Block(listNames(senders), listNames(receivers))()
	} else {
		defer f.addRule(network.Rule{From: listNames(senders), To: listNames(receivers), BlocksMessages: true})()
	}
	f.waitForHealing()
}

// drawLink returns a node, and another process.
func (f *fault) drawLink() (node, peer []*process) {
	node = operator.Choose(f.random, f.findCoordinatorLeader(), f.drawProcesses(1, roleStore), f.drawProcesses(1, roleStore))
	return node, drawSubset(f.random, excludeProcesses(f.processes, node), 1)
}

func (f *fault) cutLink() {
	node, peer := f.drawLink()
	defer f.recordStart(node, "peers", listNames(peer))()
	defer f.blockLinks(node, peer)()
	f.sleepSeconds(1, 10)
}

func (f *fault) slowLinks() {
	senders, receivers := f.drawSides()
	delay := drawSeconds(f.random, 0.01, operator.Choose(f.random, 0.1, 1.5))
	defer f.recordStart(senders, "receivers", listNames(receivers), "delay", delay)()
	f.network.AddDelay(listNames(senders), listNames(receivers), delay)
	defer f.network.AddDelay(listNames(senders), listNames(receivers), -delay)
	f.waitForHealing()
}

func (f *fault) drawProbability() float64 { return operator.Choose(f.random, 0.02, 0.1, 0.3) }

func (f *fault) delayMessages() {
	f.disturbMessages(network.Rule{DelayProbability: f.drawProbability()})
}

func (f *fault) duplicateMessages() {
	f.disturbMessages(network.Rule{DuplicateProbability: f.drawProbability()})
}

func (f *fault) dropMessages() { f.disturbMessages(network.Rule{LossProbability: f.drawProbability()}) }

// disturbMessages applies rule to both directions between some or all processes and the rest.
func (f *fault) disturbMessages(rule network.Rule) {
	targets := operator.Choose(f.random, f.drawTargets(), f.processes)
	rule.MaxDelay = operator.Choose(f.random, 50*time.Millisecond, time.Second, 6*time.Second)
	defer f.recordStart(targets, "rule", rule)()
	defer f.addSymmetricRule(rule, targets, f.processes)()
	f.sleepSeconds(0.5, 5)
}
