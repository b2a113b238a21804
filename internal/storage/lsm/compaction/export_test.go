package compaction

import (
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

func (c *Compaction) GetFirstInputs() table.Runs { return c.tasks[0].inputs }
