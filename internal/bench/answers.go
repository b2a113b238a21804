package bench

import (
	"fmt"
	"sync/atomic"
)

// answerCheck collects comparisons of answers with expected values. It is safe
// for concurrent use.
type answerCheck struct {
	totalCount, wrongCount atomic.Int64
	firstMismatch          atomic.Pointer[string]
}

// recordAnswer counts one answer. format and arguments describe it if it is wrong.
func (c *answerCheck) recordAnswer(isCorrect bool, format string, arguments ...any) {
	c.totalCount.Add(1)
	if !isCorrect && c.wrongCount.Add(1) == 1 {
		c.firstMismatch.Store(new(fmt.Sprintf(format, arguments...)))
	}
}

// addToReport adds a check that passes if there are answers and all are correct.
func (c *answerCheck) addToReport(report *Report, name string) {
	detail := fmt.Sprintf("%d compared", c.totalCount.Load())
	if mismatch := c.firstMismatch.Load(); mismatch != nil {
		detail += fmt.Sprintf(", %d wrong; the first: %s", c.wrongCount.Load(), *mismatch)
	}
	report.addCheck(name, c.totalCount.Load() > 0 && c.wrongCount.Load() == 0, detail)
}
