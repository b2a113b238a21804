package leader

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/concurrency"
)

func TestSharedReadAddsReadersOnlyForSlowItems(t *testing.T) {
	const itemCount = 400
	for name, test := range map[string]struct {
		itemTime, minTime, maxTime time.Duration
		slotCount                  int
		runnableCount              uint64
	}{
		"fast items":    {time.Microsecond, itemCount * time.Microsecond, itemCount * time.Microsecond, 19, 0},
		"slow items":    {time.Millisecond, 20 * time.Millisecond, 24 * time.Millisecond, 19, 0},
		"fast disk":     {100 * time.Microsecond, 2 * time.Millisecond, 4 * time.Millisecond, 19, 0},
		"no free slots": {time.Millisecond, itemCount * time.Millisecond, itemCount * time.Millisecond, 0, 0},
		"saturated CPU": {time.Millisecond, itemCount * time.Millisecond, itemCount * time.Millisecond, 19, 10_000},
	} {
		synctest.Test(t, func(t *testing.T) {
			readCounts, startTime := make([]int, itemCount), time.Now()
			read := sharedRead{itemCount: itemCount, slots: make(admission.ReadSlots, test.slotCount), readItems: func(claim concurrency.ClaimItem) error {
				for index := range itemCount {
					if claim(index) {
						readCounts[index]++
						time.Sleep(test.itemTime)
					}
				}
				return nil
			}}
			read.task.Scheduler = &timeslice.Scheduler{CountRunnable: func() uint64 { return test.runnableCount }}
			require.NoError(t, read.run())
			require.WithinRange(t, time.Now(), startTime.Add(test.minTime), startTime.Add(test.maxTime), name)
			require.Equal(t, slices.Repeat([]int{1}, itemCount), readCounts, name)
			require.Empty(t, read.slots, name)
		})
	}
}

func TestSharedReadReturnsErrorOfAddedReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := errors.New("read failed")
		read := sharedRead{itemCount: 10, slots: make(admission.ReadSlots, 1), readItems: func(claim concurrency.ClaimItem) error {
			if !claim(0) {
				time.Sleep(time.Second)
				return expected
			}
			time.Sleep(minDiskReadTime)
			claim(1)
			return nil
		}}
		require.ErrorIs(t, read.run(), expected)
	})
}

func TestSharedReadLeavesReservedSlotsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := sharedRead{itemCount: 1000, slots: make(admission.ReadSlots, 8), reservedSlotCount: 2}
		read.readItems = func(claim concurrency.ClaimItem) error {
			for index := range read.itemCount {
				if claim(index) {
					time.Sleep(time.Millisecond + time.Duration(index)*time.Microsecond)
				}
			}
			return nil
		}
		result := make(chan error)
		go func() { result <- read.run() }()
		time.Sleep(50 * time.Millisecond)
		require.Len(t, read.slots, 6)
		require.NoError(t, <-result)
	})
}

func TestSharedReadAddsNoReaderWhileReadMemoryIsOverLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount = 10
		account, startTime := &memory.Account{Pool: memory.NewPool(0)}, time.Now()
		account.ChargeBytes(1)
		read := sharedRead{itemCount: itemCount, slots: make(admission.ReadSlots, itemCount), readMemory: account.Pool, readItems: func(claim concurrency.ClaimItem) error {
			for index := range itemCount {
				if claim(index) {
					time.Sleep(time.Millisecond)
				}
			}
			return nil
		}}
		require.NoError(t, read.run())
		require.Equal(t, itemCount*time.Millisecond, time.Since(startTime))
	})
}
