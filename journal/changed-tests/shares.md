# Older tests changed with the shares of the controller's room and time

| test | change | reason |
| --- | --- | --- |
| `a_read_between_two_cuts_goes_on_in_pages_until_a_pass_removes_one_of_its_events` | opens readers until one begins with key `a`, where it asserted that the first one does | Its keys lie in several segments, and no order is promised among those. Passes now begin a moment later, and that reader got `b=1 a=1 c=1 b=2`, which is right. All its other assertions are unchanged |

An independent review, by reading, found it as strict.
