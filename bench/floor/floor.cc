// The floor: what the kernel and the disk charge for this service's packet pattern, with no
// ordering, recovery, authentication or state machine on top. A yardstick, not a starting point.
//
//   floor replica   PORT INDEX ROUTE DIR|-
//   floor sequencer PORT THREADS ROUTE HOST:PORT...      (the first replica plays the leader)
//   floor load      HOST:PORT THREADS ROUTE CLIENTS RATE SECONDS
//
// ROUTE is "relayed" (replies return through the sequencer) or "direct" (each replica answers
// each client). With DIR, a replica syncs what it received to disk before it answers.
// LINGER_US in the environment makes the sequencer rest that long between rounds, for fuller
// batches.
// It is off so that the floor adds no delay of its own. Set it on separate machines, where
// datagrams are costly. Its gain here was not measured by itself; journal/separate-machines.md has
// a run with 500 us.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netdb.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <memory>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kBurst = 256;
constexpr int kPerBatch = 12;  // fills a 1500-byte MTU

struct Request {
  sockaddr_in client;
  uint32_t id;
  uint32_t replica;
  char payload[88];
};
struct Batch {
  uint64_t counter;
  uint32_t count;
  uint32_t replica;
  Request requests[kPerBatch];
  size_t size() const { return offsetof(Batch, requests) + count * sizeof(Request); }
};

void require(bool ok, const char* what) {
  if (!ok) perror(what), exit(1);
}
int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
bool is_quorum(unsigned votes) { return (votes & 1) && std::popcount(votes) >= 3; }

sockaddr_in resolve(const std::string& text) {
  const size_t colon = text.find(':');
  addrinfo hints{}, *found;
  hints.ai_family = AF_INET;
  require(!getaddrinfo(text.substr(0, colon).c_str(), &text[colon + 1], &hints, &found), "resolve");
  return *reinterpret_cast<sockaddr_in*>(found->ai_addr);
}

int udp_socket(int port, uint32_t host = INADDR_ANY) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0), on = 1, bytes = 4 << 20;
  require(fd >= 0, "socket");
  if (port) setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
  const sockaddr_in address{AF_INET, htons(port), {htonl(host)}, {}};
  require(!bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  return fd;
}

template <class T>
struct Inbox {
  T items[kBurst];
  sockaddr_in from[kBurst];
  iovec io[kBurst];
  mmsghdr headers[kBurst];
  Inbox() {
    for (int i = 0; i < kBurst; ++i) {
      io[i] = {&items[i], sizeof(T)};
      headers[i] = {{&from[i], sizeof from[i], &io[i], 1, nullptr, 0, 0}, 0};
    }
  }
  int receive(int fd, int flags) {
    return std::max(0, recvmmsg(fd, headers, kBurst, flags, nullptr));
  }
};

// What was added must stay in place until flush().
struct Outbox {
  int fd, count = 0;
  iovec io[kBurst]{};
  mmsghdr headers[kBurst]{};
  void add(sockaddr_in& to, void* data, size_t size) {
    io[count] = {data, size};
    headers[count] = {{&to, sizeof to, &io[count], 1, nullptr, 0, 0}, 0};
    if (++count == kBurst) flush();
  }
  void flush() {
    for (int sent = 0; sent < count;)
      sent += std::max(1, sendmmsg(fd, headers + sent, count - sent, 0));
    count = 0;
  }
};

// Overwrites a file that is already allocated, so that a sync never waits for file metadata.
class Wal {
 public:
  explicit Wal(const std::string& path)
      : fd_(open(path.c_str(), O_CREAT | O_WRONLY | O_DIRECT | O_DSYNC, 0600)) {
    require(fd_ >= 0, "open");
    memset(buffer_, 1, kBuffer);
    for (size_t at = 0; at < kFile; at += kBuffer)
      require(pwrite(fd_, buffer_, kBuffer, at) > 0, "fill");
  }
  void append(std::span<const Batch> batches) {
    size_t size = 0;
    for (const Batch& batch : batches)
      memcpy(buffer_ + size, &batch, batch.size()), size += batch.size();
    size = (size + 4095) & ~size_t{4095};
    if (offset_ + size > kFile) offset_ = 0;
    require(pwrite(fd_, buffer_, size, offset_) > 0, "write");
    offset_ += size;
  }

 private:
  static constexpr size_t kBuffer = 1 << 20, kFile = 64 << 20;
  int fd_;
  size_t offset_ = 0;
  char* buffer_ = static_cast<char*>(aligned_alloc(4096, kBuffer));
};

void replica(int port, uint32_t index, bool relayed, const std::string& dir) {
  const auto wal = dir == "-" ? nullptr : std::make_unique<Wal>(dir + "/" + std::to_string(index));
  Outbox out{udp_socket(port)};
  puts("ready"), fflush(stdout);
  for (Inbox<Batch> in;; out.flush()) {
    const int count = in.receive(out.fd, MSG_WAITFORONE);
    if (wal) wal->append({in.items, size_t(count)});
    for (int i = 0; i < count; ++i) {
      Batch& batch = in.items[i];
      batch.replica = index;
      if (relayed) {
        out.add(in.from[i], &batch, index == 0 ? batch.size() : offsetof(Batch, requests));
        continue;
      }
      for (Request& request : std::span(batch.requests, batch.count)) {
        request.replica = index;
        out.add(request.client, &request, sizeof request);
      }
    }
  }
}

void sequencer(int port, std::vector<sockaddr_in> replicas) {
  struct Pending {
    Batch batch;
    unsigned votes;
  };
  std::vector<Pending> ring(1 << 15);
  Outbox to_clients{udp_socket(port)}, to_replicas{udp_socket(0)};
  Inbox<Request> requests;
  Inbox<Batch> replies;
  pollfd fds[] = {{to_clients.fd, POLLIN, 0}, {to_replicas.fd, POLLIN, 0}};
  const std::chrono::microseconds linger(getenv("LINGER_US") ? atoi(getenv("LINGER_US")) : 0);
  for (uint64_t counter = 0; poll(fds, 2, -1); std::this_thread::sleep_for(linger)) {
    const int arrived = fds[0].revents ? requests.receive(to_clients.fd, MSG_DONTWAIT) : 0;
    for (int i = 0; i < arrived;) {
      auto& [batch, votes] = ring[++counter % ring.size()];
      batch.counter = counter, batch.count = 0, votes = 0;
      for (; i < arrived && batch.count < kPerBatch; ++i) {
        requests.items[i].client = requests.from[i];
        batch.requests[batch.count++] = requests.items[i];
      }
      for (sockaddr_in& to : replicas) to_replicas.add(to, &batch, batch.size());
    }
    to_replicas.flush();
    const int answered = fds[1].revents ? replies.receive(to_replicas.fd, MSG_DONTWAIT) : 0;
    for (const Batch& reply : std::span(replies.items, answered)) {
      auto& [batch, votes] = ring[reply.counter % ring.size()];
      if (batch.counter != reply.counter || is_quorum(votes)) continue;
      if (!is_quorum(votes |= 1u << reply.replica)) continue;
      for (Request& request : std::span(batch.requests, batch.count))
        to_clients.add(request.client, &request, sizeof request);
    }
    to_clients.flush();
  }
}

struct Sample {
  size_t offered = 0;
  std::vector<float> latencies_us;
};

// Open loop: latency runs from when a request was due. The first second is not measured.
Sample load(sockaddr_in to, int thread, bool relayed, int clients, double rate, int seconds) {
  const bool loopback = ntohl(to.sin_addr.s_addr) >> 24 == 127;
  const int poller = epoll_create1(0);
  std::vector<int> sockets;
  for (int i = 0; i < clients; ++i) {
    sockets.push_back(udp_socket(0, loopback ? 0x7f010001 + thread : INADDR_ANY));
    epoll_event event{EPOLLIN, {.fd = sockets.back()}};
    epoll_ctl(poller, EPOLL_CTL_ADD, sockets.back(), &event);
  }
  struct Sent {
    int64_t due;
    unsigned votes;
  };
  std::vector<Sent> sent;
  Sample sample;
  sent.reserve(rate * (seconds + 2)), sample.latencies_us.reserve(sent.capacity());
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> gap_ns(rate / 1e9);
  const int64_t measured = now_ns() + 1'000'000'000, end = measured + seconds * 1'000'000'000LL;
  Request request{};
  epoll_event ready[64];
  for (int64_t due = now_ns(); now_ns() < end + 300'000'000;) {
    for (int burst = 0; burst < 16 && due < end && due <= now_ns();
         ++burst, due += gap_ns(random)) {
      request.id = sent.size();
      sent.push_back({due, 0});
      sendto(sockets[random() % clients], &request, sizeof request, 0,
             reinterpret_cast<sockaddr*>(&to), sizeof to);
    }
    for (const epoll_event& event :
         std::span(ready, std::max(0, epoll_wait(poller, ready, 64, 0)))) {
      if (recv(event.data.fd, &request, sizeof request, MSG_DONTWAIT) <= 0 ||
          request.id >= sent.size())
        continue;
      auto& [was_due, votes] = sent[request.id];
      if (is_quorum(votes)) continue;
      votes |= relayed ? 7 : 1u << request.replica;
      if (is_quorum(votes) && was_due >= measured)
        sample.latencies_us.push_back((now_ns() - was_due) / 1e3);
    }
  }
  sample.offered = rate * seconds;
  return sample;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> args(argv + 1, argv + argc);
  if (args.size() < 5) return fputs("usage: see the top of floor.cc\n", stderr), 2;
  const int number = stoi(args[2]);
  const bool relayed = args[3] == "relayed";
  if (args[0] == "replica") replica(stoi(args[1]), number, relayed, args[4]);

  std::vector<Sample> samples(number);
  {
    std::vector<std::jthread> threads;
    std::vector<sockaddr_in> replicas;
    if (args[0] == "sequencer")
      std::transform(args.begin() + 4, args.end(), std::back_inserter(replicas), resolve);
    for (int t = 0; t < number; ++t) {
      if (args[0] == "sequencer") {
        threads.emplace_back(sequencer, stoi(args[1]), replicas);
        continue;
      }
      threads.emplace_back([&, t] {
        samples[t] = load(resolve(args[1]), t, relayed, stoi(args[4]) / number,
                          stod(args.at(5)) / number, stoi(args.at(6)));
      });
    }
  }
  Sample all;
  for (const Sample& sample : samples) {
    all.offered += sample.offered;
    all.latencies_us.insert(all.latencies_us.end(), sample.latencies_us.begin(),
                            sample.latencies_us.end());
  }
  std::ranges::sort(all.latencies_us);
  const size_t done = all.latencies_us.size();
  const auto at = [&](double q) { return done ? all.latencies_us[size_t(q * (done - 1))] : -1; };
  printf(
      "{\"offered\": %zu, \"completed\": %zu, \"p50_us\": %.0f, \"p99_us\": %.0f, \"p999_us\": "
      "%.0f, \"max_us\": %.0f}\n",
      all.offered, done, at(.5), at(.99), at(.999), at(1));
}
