# Bug 2933: revoking a replaced token stopped stages and failed transactions

An independent test found it. It broke X25, and lost nothing. A client's file got a new token, and the old one was revoked 3 s later. Once in 10 to 100 times a stage then ended with `DeniedError`.

An open connection keeps the token that it showed. If the leader heard of the revocation before the host did, it denied the calls that the host passed on, and a denial is final.

A connection that gets a denial, and whose token has been replaced since it was shown, now closes. Its calls go again with the new token. `a_call_that_is_denied_for_a_replaced_token_goes_again_with_the_new_one` shows it.
