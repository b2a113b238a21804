package admission

import (
	"strings"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// notificationBudgetDivisor gives notifications an eighth of the store's memory budget.
	notificationBudgetDivisor = 8
	// notificationBytesPerLockByte is the ratio of that share to maxLockBytes. Notifications count
	// against the lock budget by it, so that concurrent commits together stay near their share.
	notificationBytesPerLockByte = 4
)

// Transaction describes the transaction of a prewrite.
type Transaction struct {
	StartTimestamp uint64
	PrimaryRow     []byte
	// ByteCount is the size of the rows of all its prewrites.
	ByteCount int64
	// DrainedObservers is not empty if the transaction is an observer's run.
	DrainedObservers []string
	// StartRow and EndRow are the range of the prewrite.
	StartRow, EndRow []byte
}

// GetNotificationMemoryBytes returns the memory for the notifications of all replicas.
func (c *Controller) GetNotificationMemoryBytes() int64 {
	return c.MemoryBudget.GetBytes() / notificationBudgetDivisor
}

// GetPrefetchMemoryBytes bounds the cells that the store's leaders hold for future claims.
func (c *Controller) GetPrefetchMemoryBytes() int64 {
	const budgetDivisor = 64
	return c.MemoryBudget.GetBytes() / budgetDivisor
}

// GetCommitCacheMemoryBytes bounds the commit caches of the store's leaders.
func (c *Controller) GetCommitCacheMemoryBytes() int64 {
	const budgetDivisor = 32
	return c.MemoryBudget.GetBytes() / budgetDivisor
}

// admitTransaction applies the limits on all prewrites of a transaction in this store. Its
// notifications exist only after the commit, so any prewrite can still reject them.
func (c *Controller) admitTransaction(request *Request, quotaBytes int64) error {
	transaction, lockBytes := &request.Transaction, request.ByteCount+request.Notifications.MemoryBytes/notificationBytesPerLockByte
	if transaction.StartTimestamp == 0 || lockBytes < minBudgetedLockBytes {
		return nil
	}
	owner := lockOwner{
		drainedObservers: strings.Join(transaction.DrainedObservers, " "), primaryShardID: c.FindShardID(transaction.PrimaryRow),
		requestedRows: rowRange{string(transaction.StartRow), string(transaction.EndRow)}, notifications: request.Notifications, diskQuotaBytes: quotaBytes,
	}
	if !c.lockBudget.admit(transaction.StartTimestamp, owner, lockBytes, c.MemoryBudget.Scale(maxLockBytes), time.Now(), c.ListLockingTransactions) {
		return pb.ErrPending
	}
	holder := c.lockBudget.getHolder(transaction.StartTimestamp)
	if limitBytes := c.GetNotificationMemoryBytes(); holder.notifications.MemoryBytes > limitBytes {
		failure := pb.NewFailure(pb.Failure_INVALID, "the notifications of the transaction need more than their %s of the --memory of store %q; write fewer observed rows in one transaction",
			formatBytes(limitBytes), c.StoreName)
		failure.IsTooLarge = true
		return failure
	}
	quotaBytes = max(quotaBytes, holder.diskQuotaBytes)
	if diskBytes := countDiskBytes(transaction.ByteCount, holder.notifications); diskBytes > quotaBytes {
		return newDiskSizeFailure(diskBytes, quotaBytes)
	}
	return nil
}
