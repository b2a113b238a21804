package store

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/proto/pb"
)

// checkDirectoryAgainstRegistry runs between the opening of the catalog and that of the replicas.
func (s *store) checkDirectoryAgainstRegistry() error {
	if err := s.detectLostCommits(); err != nil {
		return err
	}
	if err := s.node.ResolveRestartClaim(); err != nil {
		return err
	}
	return s.refuseUnrecoverableLoss()
}

// shellWordPattern matches the names that a shell takes literally.
var shellWordPattern = regexp.MustCompile(`^[\w.:/@+=-]+$`)

// describeMissingStore is the argument of node.Node.ReportRecoveryWaits.
func (s *store) describeMissingStore(nodeID uint64) (name, remedy string) {
	if nodeID == 0 && s.isLocatingLostCommits.Load() {
		nodeID = s.awaitedHolderID.Load()
	}
	if nodeID == 0 && s.isLocatingLostCommits.Load() {
		return pb.MissingStoreAnswers, "start each stopped store or, if it was drained or its disk is gone, run: cutwater declare-lost NAME"
	} else if nodeID == 0 {
		return "the coordinators", "if a majority of their disks is lost, " + pb.RecoveryAdvice
	}
	name = cmp.Or(s.router.GetDirectory().Stores[nodeID].GetName(), fmt.Sprintf("%016x", nodeID))
	argument := name
	if !shellWordPattern.MatchString(name) {
		argument = "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
	}
	return name, "run: cutwater declare-lost " + argument
}
