# The sample of a range sort had no limit in bytes

An independent stress test noted, from the code, that a coordinator keeps 4,096 or more sampled sort keys on its heap, whatever their
length and number. It was not reproduced.

Workers now cut sampled strings to 256 characters, and a sort with over four keys samples fewer rows. Any value is a valid bound, so
the order is unaffected; keys that share a longer prefix go to one partition, which was not measured.
`CoordinatorLimitsTest.rangeSortOrdersKeysLongerThanTheirSamples` checks the order. No test shows the earlier use of the heap.
