#include "etcd/call.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>

#include "etcd/core.h"

namespace tidelock::etcd {
namespace {

namespace json = google::protobuf::util;

constexpr std::size_t kMostBytesInProgress = 1 << 30;
constexpr std::size_t kBytesPerRequest = 1 << 10;  // Beyond its own.
constexpr std::size_t kStreamRoom = 256 << 10;
constexpr std::size_t kMostUnsent = 128 << 20;  // For a client that asks on, and does not read.

// protobuf prints fewer levels than it parses, so each nested transaction is printed by itself.
bool print_json(const Message& message, Bytes& out) {
  const auto* txn = google::protobuf::DynamicCastToGenerated<pb::TxnResponse>(&message);
  if (txn == nullptr || std::ranges::none_of(txn->responses(), &pb::ResponseOp::has_response_txn)) {
    json::JsonPrintOptions options;
    options.preserve_proto_field_names = true;
    return MessageToJsonString(message, &out, options).ok();  // It appends.
  }
  bool is_ok = print_json(txn->header(), out += R"({"header":)");
  out += txn->succeeded() ? R"(,"succeeded":true,"responses":[)" : R"(,"responses":[)";
  for (const pb::ResponseOp& op : txn->responses()) {
    is_ok &= op.has_response_txn() ? print_json(op.response_txn(), out += R"({"response_txn":)")
                                   : print_json(op, out);
    out += op.has_response_txn() ? "}," : ",";
  }
  out.replace(out.size() - 1, 1, "]}");
  return is_ok;
}

}  // namespace

Call::Call(Core& core, ToLoop& loop, http::Rpc& rpc, const Method& method, Format format,
           const http::RpcHead& head)
    : core_(core),
      loop_(loop),
      method_(method),
      format_(format),
      needs_leader_(head.needs_leader),
      deadline_(head.timeout ? Cluster::now() + *head.timeout : kNever),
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
    heed_deadline();
    if (!is_over_) method_.serve(core_, self, std::move(request));
  });
}

// A caller that has given up may be unable to say so.
void Call::heed_deadline() {
  if (is_over_ || timer_ || deadline_ == kNever) return;
  timer_.emplace(core_.cluster.schedule(),
                 [this](Instant) { shared_from_this()->finish(error::kPastDeadline); });
  timer_->set(deadline_);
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
  if (format_ == Format::kProtobuf) {
    message.SerializeToString(&bytes);
  } else if (!print_json(message, bytes)) {
    return refuse(error::kTimedOut);  // It may have been a write.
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

// etcd's client opens a stream elsewhere after a timeout, but "no leader" ends its watches and
// keep-alives for good. So that is for a caller that has asked for it, and only in a long outage.
void Call::finish(const Status& status) {
  if (is_over_) return;
  // A wait for a lock has put its key, and "no leader" would say that nothing has changed.
  Status told = session_ && &status == &error::kNoLeader ? error::kTimedOut : status;
  if (method_.kind != Method::Kind::kUnary &&
      (&status == &error::kTimedOut || &status == &error::kNoLeader)) {
    told = needs_leader_ && core_.follower.standing().has_given_up() ? error::kNoLeader
                                                                     : error::kTimedOut;
  }
  loop_.add([self = shared_from_this(), told] { self->close(told); });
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
  if (timer_) timer_->set(kNever);
  if (!session_) return;
  const CallPointer self = shared_from_this();
  core_.open_calls.erase(self);
  std::exchange(session_, nullptr)->on_over();
}

}  // namespace tidelock::etcd
