/*
 * Two transactions write the same two cells, with opposite primaries, and add
 * to one counter. A reader reads any of the three rows.
 */

#define TRANSACTION_COUNT 2
#define READER_COUNT 1
#define COUNTER_ROW 2
#define OBSERVED_ROW NO_ROW
#define STABLE_ROW NO_ROW
#define PRIMARY(t) (t)
#define WRITE_SET(t) (BIT(0) | BIT(1) | BIT(COUNTER_ROW))
#define READABLE_ROWS WRITE_SET(0)

#include "protocol.pml"
#include "read.pml"
#include "snapshot.pml"
