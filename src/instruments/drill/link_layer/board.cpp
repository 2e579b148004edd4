#include "drill/link_layer/board.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/timerfd.h>

#include <bit>

#include "drill/link_layer/loans.h"
#include "wire/codec.h"

namespace framelock::drill {
namespace {

constexpr const char* kWhat = "the link emulator's board";

std::size_t most_numbers(const EmulatorPlan& plan, const std::vector<NodeThread>& threads) {
  constexpr std::size_t kPorts = 2 * (1 + std::size_t{kMaxPaths});
  std::map<Id, std::size_t> links_into;
  for (const LinkSettings& link : plan.network.links) ++links_into[link.name.to];
  std::size_t count = 2 + plan.network.links.size() * (4 + kDropKinds);
  for (const NodeThread& thread : threads) {
    count += 3 + kPorts + links_into[thread.node->site];
    if (Loans::may_lend(thread)) count += SendRing::kMostChunks;
  }
  for (const NetworkEvent& event : plan.network.events) {
    count += event.nodes.size() * (1 + kPorts);
    if (event.kind == NetworkEvent::Kind::kLimit) count += plan.network.links.size();
  }
  return count;
}

}  // namespace

Board::Board(EmulatorPlan plan) : contents_{std::move(plan)} {
  int highest = 0;
  const auto own = [&](int fd) {
    highest = std::max(highest, owned_.emplace_back(checked(fd, kWhat)).get());
    return fd;
  };
  contents_.memory = own(memfd_create("board", 0));
  lay_out();
  while (contents_.timers.size() < threads_.size())
    contents_.timers.push_back(own(timerfd_create(CLOCK_REALTIME, 0)));

  const Descriptor file(checked(memfd_create("plan", 0), kWhat));
  const Buffer bytes = encode(contents_);
  checked(write(file.get(), bytes.data(), bytes.size()), kWhat);
  handle_ = own(fcntl(file.get(), F_DUPFD, highest));
}

Board::Board(int handle) : handle_(handle) {
  Buffer bytes(checked(lseek(handle, 0, SEEK_END), kWhat));
  checked(pread(handle, bytes.data(), bytes.size(), 0), kWhat);
  auto contents = decode<Contents>(bytes);
  if (!contents) throw std::runtime_error("the link emulator's plan is not one that `framelock drill` wrote");
  contents_ = *std::move(contents);
  lay_out();
}

void Board::lay_out() {
  for (const EmulatedNode& node : plan().nodes) {
    for (int lane = 0; lane <= node.workers; ++lane) threads_.push_back({&node, lane});
  }
  cell_count_ = std::bit_ceil(2 * most_numbers(plan(), threads_));
  const std::size_t bytes = cell_count_ * sizeof(Cell);
  const auto memory = static_cast<int>(contents_.memory);
  checked(ftruncate(memory, static_cast<off_t>(bytes)), kWhat);
  void* mapped = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, memory, 0);
  checked(mapped == MAP_FAILED ? -1 : 0, kWhat);
  cells_.reset(static_cast<Cell*>(mapped), [bytes](Cell* cells) { munmap(cells, bytes); });
}

std::atomic<std::int64_t>& Board::number(Kind kind, std::uint64_t first, std::uint64_t second) const {
  const std::uint64_t key =
      Chance::bits_at(Chance::bits_at(first, static_cast<std::uint64_t>(kind)), second) | 1;
  for (std::size_t place = key >> 1;; ++place) {
    Cell& cell = cells_.get()[place & (cell_count_ - 1)];
    std::uint64_t found = cell.key;
    if ((found == 0 && cell.key.compare_exchange_strong(found, key)) || found == key) return cell.number;
  }
}

MonoTime Board::zero() const {
  const Duration since_epoch(number(Kind::kZero));
  return since_epoch == 0ns ? kNever : MonoTime(since_epoch);
}

EmulatorReport Board::report() const {
  EmulatorReport report;
  report.emulator_dropped = number(Kind::kDropped);
  for (std::size_t link = 0; link < plan().network.links.size(); ++link) {
    TrafficCounters counters{plan().network.links[link].name};
    counters.bytes = number(Kind::kBytes, link);
    counters.duplicated = number(Kind::kDuplicated, link);
    counters.corrupted = number(Kind::kCorrupted, link);
    for (std::size_t drop = 0; drop < kDropKinds; ++drop)
      counters.packets[drop] = number(Kind::kPackets, link, drop);
    report.add(plan(), counters);
  }
  return report;
}

std::map<Id, Duration> Board::times_spent() const {
  std::map<Id, Duration> times;
  for (std::size_t thread = 0; thread < threads_.size(); ++thread)
    times[threads_[thread].node->id] += Duration(number(Kind::kSpentNs, thread));
  return times;
}

}  // namespace framelock::drill
