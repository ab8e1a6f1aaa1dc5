# Older tests changed with the checks of inputs and rights

| test | change | reason |
| --- | --- | --- |
| `client/tests/cluster/in_use.rs` | expects "its position in another stream", where it expected that stream's name | [The caller may have no right to see the name](../bugs/1223-refusal-names-a-hidden-stream.md) |

An independent review, by reading, found it as strict.
