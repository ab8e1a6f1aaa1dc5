# Bug 2618: MirrorMaker could change no setting

Found by an independent test. It asks to remove every setting that has its default, and five of Kafka 4.4's names were refused. So a limit that was lifted in Kafka stayed in the mirror, which lost 100 of 101 records.

Unknown names are now kept and ignored. The cost is that a misspelt one is no longer refused. The test is `settings_that_mean_nothing_here_stop_no_other_change`.
