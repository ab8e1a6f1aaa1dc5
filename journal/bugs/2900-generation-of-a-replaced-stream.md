# Bug 2900: in Rust, a replaced stream's generation passed for the new stream's

An independent test found it, on real processes. It lost events, and took no fault.

**How it showed.** A stream was deleted and made again, and one writer's name was used in both. Both uses got generation 0. A program that replayed its old outbox by `resume_writer` used up the new use's numbers, whose events were then acknowledged and skipped. `forget_writer_generation` ended the new use too.

**Cause.** A generation's number is one container's count, so it is unique only with the stream's id. Python, HTTP and the command kept both. Rust gave the bare number, and paired it with whichever stream had the name by then.

**Fix.** `NamedWriter::generation` gives a `GenerationInStream`, and the calls take only that. Their unsafe twins are gone. A program that only passes the value on is unchanged. One that stores it no longer compiles, and the changelog has the step.

**Test.** `a_replaced_streams_generation_neither_opens_nor_ends_the_new_streams_use_of_the_name`.
