#include "etcd/json_rpc.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <cmath>
#include <sstream>

namespace tidelock::etcd {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kJsonType = "application/json";

http::Status http_status_of(const Status& status) {
  switch (status.code) {
    case error::kNotFound:
      return http::Status::kNotFound;
    case error::kPermissionDenied:
      return http::Status::kForbidden;
    case error::kResourceExhausted:
      return http::Status::kTooManyRequests;
    case error::kUnimplemented:
      return http::Status::kNotImplemented;
    case error::kUnavailable:
      return http::Status::kUnavailable;
    case error::kDeadlineExceeded:
      return http::Status::kGatewayTimeout;
    case error::kUnknown:
      return http::Status::kInternalError;
    default:
      return http::Status::kBadRequest;
  }
}

std::string line_of(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

// Each has the fields of etcd 3.5 and of 3.6, since clients look for either.
std::string error_in_stream(const Status& status) {
  return line_of({{"error",
                   {{"code", status.code},
                    {"grpc_code", status.code},
                    {"http_code", http_status_of(status)},
                    {"message", status.text}}}});
}

// protobuf's parser takes time in depth times size, and reads a rounded number as an exact one.
const Status* find_error_in(const Json& value, int depth = 0) {
  constexpr int kDeepest = 200;           // More than protobuf accepts.
  constexpr double kLeastRounded = 1e14;  // Lua's cjson keeps 14 digits.
  if (depth > kDeepest) return &error::kTooDeep;
  if (value.is_number_float() && std::abs(value.get<double>()) >= kLeastRounded)
    return &error::kRounded;
  if (!value.is_structured()) return nullptr;
  for (const Json& part : value) {
    if (const Status* error = find_error_in(part, depth + 1)) return error;
  }
  return nullptr;
}

}  // namespace

http::Response json_error(const Status& status) {
  return {http_status_of(status),
          line_of({{"error", status.text}, {"code", status.code}, {"message", status.text}}),
          kJsonType};
}

void JsonRpc::start(std::shared_ptr<Listener> listener) {
  listener_ = std::move(listener);
  const std::string body = exchange_->request().body;
  std::vector<ByteView> messages;
  try {
    std::istringstream in(body);
    for (Json value; !(in >> std::ws).eof();) {
      const std::streamoff begin = in.tellg();
      if (!(in >> value) || !value.is_object()) return finish(error::kMalformed);
      if (const Status* error = find_error_in(value)) return finish(*error);
      messages.push_back(ByteView(body).substr(begin, in.tellg() - begin));
    }
  } catch (const Json::exception& error) {
    return finish({error::kMalformed.code, error.what()});
  }
  if (messages.empty()) messages.emplace_back("{}");
  for (const ByteView message : messages) listener_->on_message(message);
  listener_->on_last_message();
}

void JsonRpc::close_if_hung_up() {
  if (!std::exchange(is_new_, false) && exchange_->hung_up()) close();
}

void JsonRpc::send(ByteView message) {
  unsent_.push_back(streams_ ? fmt::format("{{\"result\":{}}}\n", message) : Bytes(message));
  if (streams_ && !is_writing_) write_next();
}

void JsonRpc::finish(Status status) {
  const bool is_ok = status.code == error::kOk;
  if (has_begun_) {
    last_ = is_ok ? "" : error_in_stream(status);
    return is_writing_ ? void() : write_next();
  }
  exchange_->respond(
      is_ok ? http::Response{http::Status::kOk, unsent_.empty() ? "" : unsent_[0], kJsonType}
            : json_error(status));
  close();
}

// Some clients take each chunk for one message.
void JsonRpc::write_next() {
  if (!exchange_) return;
  is_writing_ = !unsent_.empty();
  if (!is_writing_) {
    if (!last_) return listener_->on_sent();
    exchange_->end_stream(*last_);
    return close();
  }
  std::string chunk = std::move(unsent_.front());
  unsent_.pop_front();
  auto sent = std::bind_front(&JsonRpc::write_next, shared_from_this());
  if (std::exchange(has_begun_, true)) return exchange_->stream(chunk, std::move(sent));
  exchange_->begin_stream({http::Status::kOk, std::move(chunk), kJsonType}, std::move(sent));
}

void JsonRpc::close() {
  const std::shared_ptr self = shared_from_this();
  exchange_.reset();
  on_closed_(self);
  listener_->on_closed();
}

}  // namespace tidelock::etcd
