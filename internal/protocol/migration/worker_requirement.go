package migration

// WorkerRequirement keeps the workers of earlier releases from running an observer once the
// cluster has reached MinVersion.
type WorkerRequirement struct {
	MinVersion uint32
	// A prewrite does not say which observer's run it is. The runs that must not commit are those
	// that set all of Columns in one row of Table.
	Table   string
	Columns []string
}

// WorkerRequirements maps observer names to their requirements.
type WorkerRequirements map[string]WorkerRequirement

// IsWorkerOutdated reports whether a worker that reports maxVersion must not run observer at clusterVersion.
func (r WorkerRequirements) IsWorkerOutdated(observer string, maxVersion, clusterVersion uint32) bool {
	minVersion := r[observer].MinVersion
	return ResolveClusterVersion(maxVersion) < minVersion && minVersion <= clusterVersion
}
