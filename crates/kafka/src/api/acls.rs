//! The calls about ACLs, which get what a Kafka without an authorizer gives. Rights here are those of tokens.

use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::create_acls_response::AclCreationResult;
use kafka_protocol::messages::delete_acls_response::DeleteAclsFilterResult;
use kafka_protocol::messages::{
    CreateAclsRequest, CreateAclsResponse, DeleteAclsRequest, DeleteAclsResponse, DescribeAclsRequest,
    DescribeAclsResponse,
};
use kafka_protocol::protocol::StrBytes;

use super::{Answer, Call};
use crate::failure::{Failure, error_fields};
use crate::request::Close;

fn refusal() -> (i16, Option<StrBytes>) {
    error_fields::<()>(&Err(Failure::new(Code::SecurityDisabled, "there are no ACLs; use `anabranch token`")))
}

pub async fn describe(_: Call, _: DescribeAclsRequest) -> Result<Answer<DescribeAclsResponse>, Close> {
    let (code, message) = refusal();
    Ok(Answer(DescribeAclsResponse::default().with_error_code(code).with_error_message(message), None))
}

pub async fn create(_: Call, request: CreateAclsRequest) -> Result<Answer<CreateAclsResponse>, Close> {
    let (code, message) = refusal();
    let result = AclCreationResult::default().with_error_code(code).with_error_message(message);
    Ok(Answer(CreateAclsResponse::default().with_results(vec![result; request.creations.len()]), None))
}

pub async fn delete(_: Call, request: DeleteAclsRequest) -> Result<Answer<DeleteAclsResponse>, Close> {
    let (code, message) = refusal();
    let result = DeleteAclsFilterResult::default().with_error_code(code).with_error_message(message);
    Ok(Answer(DeleteAclsResponse::default().with_filter_results(vec![result; request.filters.len()]), None))
}
