package pb

// FeedRequestOvertaken is the message of the refusal of a CREATE that precedes a DELETE of any feed.
// A caller that still waits repeats it with a new CallTimestamp.
const FeedRequestOvertaken = "a later request has deleted a feed"
