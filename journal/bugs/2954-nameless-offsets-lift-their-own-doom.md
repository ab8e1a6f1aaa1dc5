# Bug 2954: offsets without a member lifted their own doom

An independent test found it in an unreleased fix. [That fix's account](2915-offsets-without-a-member.md) has its cause and its cure. `offsets_that_name_no_member_do_not_save_a_lost_members_transaction` covers it.
