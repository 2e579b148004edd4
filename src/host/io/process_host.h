// Runs a node in this process: a thread and a set of sockets for each thread.
#pragma once

#include <functional>

#include "io/machine_watch.h"
#include "io/socket_port.h"

namespace framelock {

class ProcessHost final : public Host {
 public:
  using MakeObserver = std::function<std::unique_ptr<Observer>(WorkerKit&)>;

  /// Opens the node's sockets.
  ProcessHost(const NodeConfig& config, const Platform& platform, MakeObserver make_observer = {});

  /// If the node throws, `on_failure` is called on the thread where it did, which then does nothing more.
  void start(Node& node, const std::function<void(std::exception_ptr)>& on_failure);
  /// Call it before the node is destroyed.
  void stop();
  /// For the node's control thread.
  void report(Status& status);

  Port& port(int thread) override;
  ShowTime wall(MonoTime now) override { return platform_.wall() - (platform_.now() - now); }
  std::uint64_t random() override;
  Duration cpu_time(int thread) const override { return threads_.at(thread)->cpu_time(); }
  Duration busy_time(int thread) const override { return threads_.at(thread)->busy_time(); }
  std::uint64_t overflows(int thread) const override { return threads_.at(thread)->overflows(); }
  std::unique_ptr<Observer> make_observer(WorkerKit& kit) override;

 private:
  std::string name_;
  const Platform& platform_;
  MakeObserver make_observer_;
  std::vector<std::unique_ptr<SocketPort>> threads_;
  const Node* node_ = nullptr;
  MachineWatch machine_;
};

}  // namespace framelock
