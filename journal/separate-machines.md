# The redesigned storage on separate machines

## Questions

One machine saturates near 30,000 changes a second, shares one disk among all stores, and did not reproduce the collapse of e3957db. These need about 30 stores with their own cores, disks and links:

1. Does p99 freshness stay under 2 s at 50,000 changes a second, from idle, through a zone's outage and through its return?
2. On a saturated machine, ingest nearly stopped in several outages. Was that its disk, or a slow mode of the product?
3. What does shipping files cost on a network where a byte takes CPU, and how fast is a lost store rebuilt?
4. What limits the first load?

These need 400 stores at 50,000 changes a second, which is over twice what one machine can process:

5. Do six coordinators keep up with the registrations of 400 stores and the polls of 1,000 workers?
6. What do freshness and CPU become when each transaction touches 400 stores, also through failures?
