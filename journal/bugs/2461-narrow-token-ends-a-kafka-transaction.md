# Bug 2461: a client's read-only token could commit or abort its Kafka transactions

## How it showed

One client had several tokens. With only `monitor`, or only `read`, one could end the client's open transaction. One without `read` could remove the members of its groups. Other clients' tokens could do none of this.

## Cause

Rights were checked when an id was taken or a group was joined. Later calls checked only the owner.

## Fix

Every call that changes a transaction needs `write` to some stream, and every call that changes a group needs `read`.

## Test

`a_clients_narrow_token_can_neither_end_its_transaction_nor_disturb_its_group`
