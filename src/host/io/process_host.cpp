#include "io/process_host.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "media/observer.h"

namespace framelock {
namespace {

std::string buffer_advice(int granted_bytes) {
  return fmt::format(
      "The kernel grants {} bytes for a socket, so packets may be lost in bursts. "
      "Raise net.core.rmem_max and net.core.wmem_max to {}.",
      granted_bytes, kMediaBufferBytes);
}

std::vector<std::unique_ptr<SocketPort>> open_ports(const NodeConfig& config, const Platform& platform) {
  std::vector<std::unique_ptr<SocketPort>> ports;
  for (int thread = 0; thread <= config.workers; ++thread)
    ports.push_back(std::make_unique<SocketPort>(config, thread, platform));
  return ports;
}

}  // namespace

ProcessHost::ProcessHost(const NodeConfig& config, const Platform& platform, MakeObserver make_observer)
    : name_(config.name),
      platform_(platform),
      make_observer_(std::move(make_observer)),
      threads_(open_ports(config, platform)),
      machine_(config, [this](Usage& usage) {
        for (const auto& thread : threads_) thread->add_usage(usage);
      }) {
  if (const int granted = threads_.back()->buffer_bytes(); granted < kLeastBufferBytes)
    spdlog::warn(buffer_advice(granted));
}

void ProcessHost::start(Node& node, const std::function<void(std::exception_ptr)>& on_failure) {
  node_ = &node;
  for (const auto& thread : threads_) thread->start(node, on_failure);
}

void ProcessHost::stop() {
  for (const auto& thread : threads_) thread->stop();
}

void ProcessHost::report(Status& status) {
  for (const auto& thread : threads_) thread->report(status);
  // A socket is opened when its interface appears, which may be at any time.
  if (const int granted = threads_.back()->buffer_bytes(); granted < kLeastBufferBytes)
    status.alarm("socket_buffers", name_, buffer_advice(granted));
  if (node_ != nullptr) machine_.report(node_->shared_show(), status);
}

Port& ProcessHost::port(int thread) { return *threads_.at(thread); }

std::uint64_t ProcessHost::random() {
  std::uint64_t value = 0;
  checked(getrandom(&value, sizeof value, 0), "getrandom");
  return value;
}

std::unique_ptr<Observer> ProcessHost::make_observer(WorkerKit& kit) {
  return make_observer_ ? make_observer_(kit) : std::make_unique<Observer>();
}

}  // namespace framelock
