#include "drill/faults/fault_layer.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "drill/link_layer/link_layer.h"
#include "io/descriptor.h"

namespace framelock {
namespace {

Duration drift(Duration span, std::int64_t ppb) {
  return Duration(static_cast<Duration::rep>(__int128_t{span.count()} * ppb / 1'000'000'000));
}

}  // namespace

FaultLayer::FaultLayer() : faults_(std::make_shared<Faults>()) {}

FaultLayer::FaultLayer(const std::filesystem::path& file) {
  const Descriptor fd(checked(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), file));
  checked(ftruncate(fd.get(), sizeof(Faults)), file);
  void* mapped = mmap(nullptr, sizeof(Faults), PROT_READ | PROT_WRITE, MAP_SHARED, fd.get(), 0);
  checked(mapped == MAP_FAILED ? -1 : 0, file);
  faults_.reset(static_cast<Faults*>(mapped), [](Faults* faults) { munmap(faults, sizeof(Faults)); });
}

MonoTime FaultLayer::now() const {
  const Duration raw = real_platform().now().time_since_epoch();
  return MonoTime(raw + drift(raw, faults_->drift_ppb));
}

ShowTime FaultLayer::wall() const {
  const ShowTime truth = true_time();
  const Duration since = truth.time_since_epoch() - Duration(faults_->drift_origin_ns);
  return truth + Duration(faults_->wall_offset_ns) + drift(since, faults_->drift_ppb);
}

void FaultLayer::before_sync() const {
  if (faults_->disk_full) throw std::runtime_error("database or disk is full");
  std::this_thread::sleep_for(Duration(faults_->sync_extra_ns));
}

/// It sleeps, so as not to slow the other nodes too. What it oversleeps is taken off the next time.
void FaultLayer::after_packets(std::size_t packets) const {
  thread_local Duration owed{};
  owed += Duration(faults_->packet_extra_ns) * static_cast<Duration::rep>(packets);
  if (owed <= 0ns) return;
  const MonoTime began = now();
  std::this_thread::sleep_for(owed);
  owed -= now() - began;
}

void FaultLayer::join_links() {
  if (const int board = faults_->link_board; board != 0) links_ = std::make_shared<drill::LinkLayer>(board);
}

std::shared_ptr<SocketLayer> FaultLayer::layer_under(const Address& bind) const {
  return links_ ? links_->under(bind) : nullptr;
}

bool FaultLayer::camera_off(Id camera) const {
  return std::ranges::any_of(faults_->cameras_off, [&](const auto& off) { return off == camera; });
}

}  // namespace framelock
