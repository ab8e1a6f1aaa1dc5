# A salvage without two commits must fail

| test | change | reason |
| --- | --- | --- |
| `a_piece_can_be_given_up_in_a_read_only_cluster_and_the_commits_behind_it_are_salvaged` | While the commits are stuck, `salvage` must print nothing and fail. It had to print nothing and succeed. A second stream, which has no such commit, must be salvaged whole meanwhile | That success was [bug 1391](../bugs/1391-salvage-omits-unmerged-commits.md) |

Nothing else has changed. An independent reading judged it **stricter**.
