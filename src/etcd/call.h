// One call of a client, in gRPC or JSON. Its event loop decodes and encodes, and the core answers.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "etcd/errors.h"
#include "etcd/handoff.h"
#include "etcd/standing.h"
#include "http/rpc.h"

namespace tidelock::etcd {

class Call;
struct Core;
using CallPointer = std::shared_ptr<Call>;
using Message = google::protobuf::Message;
using ToLoop = Handoff<std::function<void()>>;

// A part of some total, such as the memory of calls in progress, for as long as it lives.
class Charge {
 public:
  Charge(std::atomic<std::size_t>& total, std::size_t bytes) : total_(total), bytes_(bytes) {
    total_ += bytes_;
  }
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() { total_ -= bytes_; }

  void add(std::size_t bytes) {
    total_ += bytes;
    bytes_ += bytes;
  }

 private:
  std::atomic<std::size_t>& total_;
  std::size_t bytes_;
};

struct Method {
  enum class Kind : std::uint8_t { kUnary, kStreamsAnswers, kStreamsBoth };

  std::string_view grpc_path;
  std::string_view json_path;
  Kind kind;
  const Message* prototype;  // Of its requests.
  // On the core, for each request. A stream of requests ends with null.
  void (*serve)(Core&, const CallPointer&, std::shared_ptr<Message>);
};

// What a call that may stay open for long keeps on the core.
class Session {
 public:
  virtual ~Session() = default;
  virtual void on_over() = 0;  // The call has been finished or cancelled.
  [[nodiscard]] virtual Standing::Need need() const { return Standing::Need::kMirror; }
};

class Call final : public http::Rpc::Listener, public std::enable_shared_from_this<Call> {
 public:
  enum class Format : bool { kProtobuf, kJson };

  Call(Core& core, ToLoop& loop, http::Rpc& rpc, const Method& method, Format format,
       const http::RpcHead& head);

  // For the loop.
  void on_message(ByteView bytes) override;
  void on_last_message() override;
  void on_sent() override { unsent_ -= std::exchange(queued_, 0); }
  void on_closed() override;

  // For the core. Once the call is over, they do nothing. The only answer of a unary call ends it.
  template <class Answer>
  void answer(Answer answer, Revision revision) {
    stamp(*answer.mutable_header(), revision);
    send(std::make_shared<Answer>(std::move(answer)));
  }
  void send(std::shared_ptr<const Message> message);
  void finish(const Status& status = {});
  void keep(std::shared_ptr<Session> session);  // Until it is over.

  [[nodiscard]] const std::shared_ptr<Session>& session() const { return session_; }
  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] bool has_room() const;  // For more answers in a stream.

 private:
  void stamp(pb::Header& header, Revision revision) const;
  void end();
  void heed_deadline();
  void pass_on(std::shared_ptr<Message> request);
  void write(const Message& message, std::size_t counted);
  void close(const Status& status);
  void refuse(const Status& status);

  Core& core_;
  ToLoop& loop_;
  const Method& method_;
  const Format format_;
  const bool needs_leader_;
  const Instant deadline_;               // Its caller's.
  std::atomic<std::size_t> unsent_ = 0;  // The bytes of a stream's answers.

  // The loop's.
  http::Rpc* rpc_;          // Null once it is finished or closed.
  std::size_t queued_ = 0;  // The part of `unsent_` that `rpc_` has.
  bool has_request_ = false;
  Charge charge_;

  // The core's.
  std::shared_ptr<Session> session_;
  std::optional<client::Timer> timer_;  // For the deadline.
  bool is_over_ = false;
};

}  // namespace tidelock::etcd
