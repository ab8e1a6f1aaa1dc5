# Bug 2683: a sink that was stuck in a replay had a lag of 0, and could not skip

An independent test found it. A sink's database was emptied, and a bad event ended the process within 5 s of each start. The lag stayed 0, and a skip was refused as too late.

A sink first reported 5 s after it joined. One that finds its rows behind the group now takes the group back before it gives out any event. That costs two calls, only in that case.

`a_sink_whose_rows_were_emptied_takes_its_group_back_before_it_gives_an_event` shows it.
