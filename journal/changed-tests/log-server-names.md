# A log server's name is taken only while it is out of reach

`it_stops_when_another_process_takes_its_name` started a second server beside one that answered. That was [bug 1450](../bugs/1450-namesake-disowns-a-running-server.md), and such a start is now refused.
The test now cuts the link between the two first. Its assertions are the same.

An independent review, by reading, found it as strict. The old server must still stop for the same reason, and the start beside one that answers has a test of its refusal.
