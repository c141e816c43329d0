#include "etcd/call.h"

#include <google/protobuf/util/json_util.h>

#include "etcd/core.h"

namespace tidelock::etcd {
namespace {

namespace json = google::protobuf::util;

constexpr std::size_t kMostBytesInProgress = 1 << 30;
constexpr std::size_t kBytesPerRequest = 1 << 10;  // Beyond its own.
constexpr std::size_t kStreamRoom = 256 << 10;
constexpr std::size_t kMostUnsent = 128 << 20;  // For a client that asks on, and does not read.

}  // namespace

Call::Call(Core& core, ToLoop& loop, http::Rpc& rpc, const Method& method, Format format,
           bool needs_leader)
    : core_(core),
      loop_(loop),
      method_(method),
      format_(format),
      needs_leader_(needs_leader),
      rpc_(&rpc),
      charge_(core.bytes_in_progress, kBytesPerRequest) {}

void Call::on_message(ByteView bytes) {
  const bool streams = method_.kind == Method::Kind::kStreamsBoth;
  if (rpc_ == nullptr || (std::exchange(has_request_, true) && !streams)) return;
  // Open streams have more room, so that a flood of other calls stops no keep-alives.
  const std::size_t room = streams ? kMostBytesInProgress / 4 * 5 : kMostBytesInProgress;
  if (core_.bytes_in_progress > room || unsent_ > kMostUnsent) {
    return refuse(error::kTooManyRequests);
  }
  std::unique_ptr<Message> request(method_.prototype->New());
  if (format_ == Format::kJson) {
    json::JsonParseOptions options;
    options.ignore_unknown_fields = true;
    const json::Status parsed = JsonStringToMessage(bytes, request.get(), options);
    if (!parsed.ok()) return refuse({error::kMalformed.code, parsed.message().as_string()});
  } else if (!request->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return refuse(error::kMalformed);
  }
  if (!streams) {
    charge_.add(bytes.size());
    return pass_on(std::move(request));
  }
  auto charge = std::make_shared<Charge>(core_.bytes_in_progress, kBytesPerRequest + bytes.size());
  pass_on({request.release(), [charge](const Message* done) { delete done; }});
}

void Call::on_last_message() {
  if (rpc_ == nullptr) return;
  if (method_.kind == Method::Kind::kStreamsBoth) return pass_on(nullptr);
  if (!has_request_) refuse(error::kMalformed);
}

void Call::pass_on(std::shared_ptr<Message> request) {
  core_.cluster.post([this, self = shared_from_this(), request = std::move(request)]() mutable {
    if (core_.cluster.reader().is_closing()) finish(error::kStopped);
    if (!is_over_) method_.serve(core_, self, std::move(request));
  });
}

void Call::on_closed() {
  if (std::exchange(rpc_, nullptr) == nullptr) return;
  core_.cluster.post([self = shared_from_this()] { self->end(); });
}

void Call::refuse(const Status& status) {
  close(status);
  core_.cluster.post([self = shared_from_this()] { self->end(); });
}

void Call::close(const Status& status) {
  if (http::Rpc* rpc = std::exchange(rpc_, nullptr)) rpc->finish(status);
}

void Call::write(const Message& message, std::size_t counted) {
  if (rpc_ == nullptr) return;
  Bytes bytes;
  if (format_ == Format::kJson) {
    json::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    if (!MessageToJsonString(message, &bytes, options).ok()) return refuse(error::kAnswerTooLarge);
  } else {
    message.SerializeToString(&bytes);
  }
  queued_ += counted;
  rpc_->send(bytes);
  if (method_.kind != Method::Kind::kUnary) return;
  charge_.add(bytes.size());
  close({});
}

void Call::stamp(pb::Header& header, Revision revision) const {
  header = core_.members.header;
  header.set_revision(number(revision));
}

void Call::send(std::shared_ptr<const Message> message) {
  if (is_over_) return;
  const bool is_last = method_.kind == Method::Kind::kUnary;
  const std::size_t counted = is_last ? 0 : message->ByteSizeLong();
  unsent_ += counted;
  loop_.add([self = shared_from_this(), message = std::move(message), counted] {
    self->write(*message, counted);
  });
  if (is_last) end();
}

bool Call::has_room() const { return unsent_ < kStreamRoom; }

// etcd's client resumes a watch elsewhere after a timeout. It asks for the other error if its
// caller would rather know.
void Call::finish(const Status& status) {
  if (is_over_) return;
  const bool lacks_leader =
      needs_leader_ && method_.kind != Method::Kind::kUnary && &status == &error::kTimedOut;
  loop_.add([self = shared_from_this(), status = lacks_leader ? error::kNoLeader : status] {
    self->close(status);
  });
  end();
}

void Call::keep(std::shared_ptr<Session> session) {
  if (core_.is_stopping) finish(error::kStopped);
  if (is_over_) return session->on_over();
  session_ = std::move(session);
  core_.open_calls.insert(shared_from_this());
}

void Call::end() {
  is_over_ = true;
  if (!session_) return;
  const CallPointer self = shared_from_this();
  core_.open_calls.erase(self);
  std::exchange(session_, nullptr)->on_over();
}

}  // namespace tidelock::etcd
