/*
 * Two transactions write one row while its shard publishes stable timestamps
 * and a reader reads it. The row is a secondary of both. With -DSHARED_PRIMARY
 * it is the primary of the second, and with -DSHARED_CELL it is not a counter.
 */

#define TRANSACTION_COUNT 2
#define READER_COUNT 1
#define STABLE_ROW 2
#define STABLE_ROUND_COUNT 2
#define OBSERVED_ROW NO_ROW
#ifdef SHARED_CELL
#define COUNTER_ROW NO_ROW
#else
#define COUNTER_ROW STABLE_ROW
#endif
#ifdef SHARED_PRIMARY
#define PRIMARY(t) (2 * (t))
#else
#define PRIMARY(t) (t)
#endif
#define WRITE_SET(t) (BIT(t) | BIT(STABLE_ROW))
#define READABLE_ROWS BIT(STABLE_ROW)

#include "protocol.pml"
#include "read.pml"
#include "stable.pml"
#include "snapshot.pml"
