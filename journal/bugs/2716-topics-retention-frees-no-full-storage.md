# Bug 2716: a topic's retention freed no full storage

An independent test filled the storage and the logs through a topic. Nothing expired, where a plain stream went on after 65 s.
The cluster's clock stops on a full log, and only the controller's own retention went by the leader's clock then. Listeners were offered no cut.

They are now offered the cuts that have expired by that clock, and their record may take retention's turns in the administrators' reserve.
`a_topics_retention_frees_storage_though_the_reserve_is_used_up` shows it.
