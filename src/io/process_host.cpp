#include "io/process_host.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "io/priority.h"

namespace framelock {
namespace {

constexpr int kControlBufferBytes = 4 << 20;
constexpr int kLeastBufferBytes = 4 << 20;

std::string buffer_advice(int granted_bytes) {
  return fmt::format(
      "The kernel grants {} bytes for a socket, so packets may be lost in bursts. "
      "Raise net.core.rmem_max and net.core.wmem_max to {}.",
      granted_bytes, kMediaBufferBytes);
}

/// A wake-up costs as much as sending forty packets.
constexpr Duration kGather = 1ms;
/// In a burst, control threads would otherwise fill every gap on a shared machine. The kernel's own threads
/// need those gaps to sync a disk, and answers wait for that.
constexpr Duration kCrowdedGather = 3ms;

Urgency urgency_for(Role role, int lane) {
  return role == Role::kReceiver && lane != kControlLane ? Urgency::kPlayout : Urgency::kRouting;
}

}  // namespace

class ProcessHost::LanePort final : public Port {
 public:
  LanePort(const NodeConfig& config, int lane, const FaultLayer& clock)
      : lane_(lane),
        urgency_(urgency_for(config.role, lane)),
        clock_(clock),
        loop_(clock, kGather, lane == kControlLane ? kCrowdedGather : 0ms) {
    for (const Endpoint& endpoint : config.paths) {
      auto& socket = sockets_.emplace_back();
      if (!endpoint.bind.is_set()) continue;
      // GRO would put an urgent control packet in the socket of a patient one before it.
      const bool is_control = lane == kControlLane;
      const UdpOptions options{endpoint.interface, is_control ? kControlBufferBytes : kMediaBufferBytes,
                               !is_control};
      socket.emplace(endpoint.bind.plus(lane), options);
      if (is_control)
        patient_sockets_.emplace(sockets_.size() - 1, socket->split_off_patient(endpoint.bind, options));
    }
  }

  void send(const Batch& batch) override {
    if (batch.path >= sockets_.size() || !sockets_[batch.path] || !sockets_[batch.path]->send(batch))
      ++send_failures_;
  }
  void wake() override { loop_.wake(); }

  void start(Actor& actor, std::function<void(std::exception_ptr)> on_failure) {
    on_failure_ = std::move(on_failure);
    for (std::size_t path = 0; path < sockets_.size(); ++path) {
      if (sockets_[path])
        watch(actor, *sockets_[path], static_cast<Path>(path), lane_ == kControlLane || path == kLan);
    }
    for (const auto& [path, socket] : patient_sockets_) watch(actor, socket, path, false);
    loop_.start(lane_ == kControlLane ? "control" : fmt::format("worker {}", lane_),
                [this, &actor, first = true](MonoTime now) mutable {
                  if (std::exchange(first, false)) set_urgency(urgency_);
                  MonoTime wake = kNever;
                  guarded([&] { wake = actor.poll(now); });
                  loop_.set_dozing(lane_ == kControlLane || actor.is_dozing());
                  return wake;
                });
  }
  void stop() { loop_.stop(); }

  int buffer_bytes() const { return sockets_.back()->buffer_bytes(); }

  void report(Status& status) {
    const Labels thread{{"thread", std::to_string(lane_)}};
    double drops = 0;
    for (const auto& socket : sockets_) drops += socket ? socket->kernel_drops() : 0;
    for (const auto& [path, socket] : patient_sockets_) drops += socket.kernel_drops();
    status.add("kernel_drops_total", thread, drops);
    status.add("send_failures_total", thread, static_cast<double>(send_failures_));
    status.add("thread_worst_lag_seconds", thread, to_seconds(loop_.take_worst_lag()));
  }

 private:
  void watch(Actor& actor, const UdpSocket& socket, Path path, bool ends_doze) {
    const auto take = [this, &actor, path](Batch batch, Duration age) {
      batch.path = path;
      guarded([&] { actor.receive(clock_.now() - age, batch); });
    };
    loop_.watch(
        socket.fd(), [this, &socket, take] { socket.receive(space_, std::ref(take)); }, ends_doze);
  }

  template <class Work>
  void guarded(const Work& work) {
    if (!on_failure_) return;
    try {
      work();
    } catch (...) {
      std::exchange(on_failure_, nullptr)(std::current_exception());
    }
  }

  int lane_;
  Urgency urgency_;
  FaultLayer clock_;
  std::vector<std::optional<UdpSocket>> sockets_;  ///< By Path.
  std::map<Path, UdpSocket> patient_sockets_;
  ReceiveSpace space_;
  std::atomic<std::uint64_t> send_failures_ = 0;
  std::function<void(std::exception_ptr)> on_failure_;
  Loop loop_;
};

ProcessHost::ProcessHost(const NodeConfig& config, FaultLayer faults,
                         const std::filesystem::path& record_file)
    : name_(config.name), faults_(std::move(faults)) {
  if (!record_file.empty()) {
    record_ = Descriptor(
        checked(open(record_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), record_file));
  }
  for (int lane = 0; lane <= config.workers; ++lane)
    lanes_.push_back(std::make_unique<LanePort>(config, lane, faults_));
  if (const int granted = lanes_.back()->buffer_bytes(); granted < kLeastBufferBytes) {
    short_buffer_bytes_ = granted;
    spdlog::warn(buffer_advice(granted));
  }
}

ProcessHost::~ProcessHost() = default;

void ProcessHost::start(Node& node, const std::function<void(std::exception_ptr)>& on_failure) {
  lanes_[kControlLane]->start(node, on_failure);
  for (std::size_t lane = 1; lane < lanes_.size(); ++lane)
    lanes_[lane]->start(node.worker(static_cast<int>(lane) - 1), on_failure);
}

void ProcessHost::stop() {
  for (const auto& lane : lanes_) lane->stop();
}

void ProcessHost::report(Status& status) {
  for (const auto& lane : lanes_) lane->report(status);
  if (short_buffer_bytes_ > 0) status.alarm("socket_buffers", name_, buffer_advice(short_buffer_bytes_));
}

Port& ProcessHost::port(int lane) { return *lanes_.at(lane); }

std::uint64_t ProcessHost::random() {
  std::uint64_t value = 0;
  checked(getrandom(&value, sizeof value, 0), "getrandom");
  return value;
}

ShowTime ProcessHost::true_time_at(MonoTime at) {
  const Duration since = faults_.now() - at;
  return true_time() - since;
}

void ProcessHost::record(std::string_view line) {
  // A record with lines missing fails its drill. The show itself carries on.
  if (record_) std::ignore = write(record_.get(), line.data(), line.size());
}

}  // namespace framelock
