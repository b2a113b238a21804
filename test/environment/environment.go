// Package environment makes tests independent of the shell that runs them.
package environment

import "os"

// clientVariables point the cutwater command at a user's cluster. The variables that
// enable optional tests, such as CUTWATER_CORPUS_DIR, are not among them.
var clientVariables = []string{"CUTWATER_CA_FILE", "CUTWATER_COORDINATORS", "CUTWATER_ENDPOINT", "CUTWATER_TOKEN"}

// ClearClientVariables unsets the variables that the cutwater command reads. A package
// whose tests run the command, in process or as a child, calls it in TestMain.
func ClearClientVariables() {
	for _, name := range clientVariables {
		if err := os.Unsetenv(name); err != nil {
			panic(err)
		}
	}
}
