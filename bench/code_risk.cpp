// What the gateway's own choice of rows costs in bytes, and how many frames it loses between a router's
// sudden death and the gateway's learning of it. Each path loses packets on its own, in runs.
// With --dies it is a path or a twin gateway that dies, and with --sliced the frame leaves in slices.
// With --rides it goes in the batches of a picture of 750 kB, as a sound does.
// With --ideal it is the best that any code could do, in which any packets serve as well as any others.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <random>

#include "media/packet.h"
#include "venue/slice_sender.h"

namespace framelock {
namespace {

constexpr std::size_t kSymbolBytes = 1388;
constexpr Id kFirstReplica{1};
constexpr int kMostRouters = 6;
constexpr std::uint32_t kOfPicture = ~0U;

struct Options {
  int paths = 4;
  std::uint32_t routers = 3;
  std::string dies = "router";
  std::uint32_t which = 1;  ///< Of the routers or paths.
  bool twins = false;
  bool sliced = false;
  bool rides = false;
  double ideal = 0;  ///< Packets for each of data.
  double sudden_loss = 0;
  std::int64_t frames = 10'000'000;
};

struct Sent {
  std::uint32_t index;
  bool is_doomed;
  std::size_t scan;  ///< One for each router and gateway.

  bool operator==(const Sent&) const = default;
};
using PathPackets = std::array<std::vector<Sent>, 4>;

/// The picture's packets take their share of the loss, and are otherwise of no account.
std::vector<SymbolGroup> ride(const Route& route, const Shape& shape) {
  const Shape picture(750'000, kSymbolBytes);
  const auto batches = interleave(allot_rows(route, picture, 0), picture, kSymbolBytes);
  std::vector<SymbolGroup> seats = seat_rows(group_symbols(allot_rows(route, shape, 0), shape, 1), batches);
  for (std::size_t at = 0; at < seats.size(); ++at) {
    seats[at].lanes = batches[at].lanes;
    seats[at].indexes.insert(seats[at].indexes.end(), batches[at].indexes.size(), kOfPicture);
  }
  return seats;
}

/// Paths take turns by the packet, and so do the routers on each.
std::vector<SymbolGroup> ideal_groups(const Options& options, const Shape& shape) {
  std::vector<SymbolGroup> groups;
  for (std::uint32_t index = 0; index < options.ideal * shape.symbols; ++index) {
    const Path path = index % options.paths;
    const Lane lane{Id{1 + (index / options.paths + path) % options.routers}, static_cast<Path>(1 + path)};
    groups.push_back({{index}, {lane}});
  }
  return groups;
}

void add_packets(const Options& options, const Shape& shape, double loss, Part part, PathPackets& paths) {
  const std::vector<SymbolGroup> ideal = ideal_groups(options, shape);
  Route route{.cover = Cover::kAnyPathOrPeer, .loss = loss, .part = part, .first_replica = kFirstReplica};
  for (std::uint32_t peer = 1; peer <= options.routers; ++peer) {
    for (Path path = 1; path <= options.paths; ++path) route.lanes.push_back({Id{peer}, path});
  }
  if (options.sliced && part != Part::kAllRows)
    route.own_paths = paths_of_twin(part, std::vector<Duration>(options.paths));
  route.narrow(Supply::whole({}), kMaxDelay);
  std::vector<SymbolGroup> groups;
  for (std::uint32_t index = 0; options.sliced && index < shape.symbols; ++index)
    groups.push_back({{index}, lanes_for_slice(route, 0, index / Slice::kSymbols)});
  const std::vector<RowShare> shares = allot_rows(route, shape, 0);
  RowTrade trade;
  trade.add_copy(shares, route.first_replica);
  std::ranges::copy(options.sliced  ? group_symbols(parity_after_slices(route, shape, 0), shape, 1)
                    : options.rides ? ride(route, shape.spaced())
                                    : interleave(shares, shape, kSymbolBytes, trade),
                    std::back_inserter(groups));
  if (!ideal.empty()) groups = ideal;
  for (const SymbolGroup& group : groups) {
    for (const Lane& lane : group.lanes) {
      const bool is_doomed = options.dies == "path" ? lane.path == options.which
                             : options.dies == "twin"
                                 ? part == Part::kEvenRows
                                 : options.dies == "router" && lane.peer == Id{options.which};
      const std::size_t scan = 2 * static_cast<std::size_t>(lane.peer) + (part == Part::kOddRows ? 1 : 0);
      for (const std::uint32_t index : group.indexes)
        paths.at(lane.path - 1).push_back({index, is_doomed || index == kOfPicture, scan});
    }
  }
}

PathPackets packets_of(const Options& options, const Shape& shape, double loss, bool twins) {
  PathPackets paths;
  for (const Part part : twins ? std::vector{Part::kEvenRows, Part::kOddRows} : std::vector{Part::kAllRows})
    add_packets(options, shape, loss, part, paths);
  return paths;
}

double bytes_ratio(const Options& options, const Shape& shape, double loss, bool twins) {
  double packets = 0;
  for (const auto& path : packets_of(options, shape, loss, twins))
    packets += static_cast<double>(std::ssize(path) - std::ranges::count(path, kOfPicture, &Sent::index));
  return packets / shape.symbols;
}

std::int64_t frames_lost(const Options& options, Shape shape, double loss, double run) {
  const PathPackets paths = packets_of(options, shape, loss, options.twins || options.dies == "twin");
  loss = std::max(loss, options.sudden_loss);
  std::vector<int> copies(shape.index(kMaxRows, 0));
  if (options.ideal > 0) {
    shape.blocks = 1;
    shape.data_rows = shape.symbols;
  }
  // By scan. A router that gets none of it cannot use those slices.
  std::array<int, 2 * (kMostRouters + 1)> parity_at{};
  std::vector<int> spare(shape.blocks, -static_cast<int>(shape.data_rows));
  for (auto index = shape.symbols; shape.is_padding(index); ++index) ++spare[shape.block_of(index)];
  for (const auto& path : paths) {
    for (const Sent& sent : path) {
      parity_at.at(sent.scan) += !sent.is_doomed && sent.index >= shape.symbols ? 1 : 0;
      if (!sent.is_doomed && copies[sent.index]++ == 0) ++spare[shape.block_of(sent.index)];
    }
  }
  std::mt19937_64 random(1);
  std::geometric_distribution<std::int64_t> gap(loss / (1 - loss) / run);
  std::geometric_distribution<std::int64_t> length(1 / run);
  std::array<std::pair<std::int64_t, std::int64_t>, 4> runs{};  // Each path's next, from its frame's start.
  std::vector<Sent> gone;
  const auto lose_slices = [&](std::size_t scan) {
    for (const auto& path : paths) {
      for (const Sent& sent : path) {
        if (sent.scan == scan && !sent.is_doomed && std::ranges::count(gone, sent) == 0) gone.push_back(sent);
      }
    }
  };
  std::int64_t lost = 0;
  for (std::int64_t frame = 0; frame < options.frames; ++frame) {
    for (std::size_t path = 0; path < paths.size(); ++path) {
      auto& [first, end] = runs.at(path);
      const std::int64_t count = std::ssize(paths.at(path));
      while (first < count) {
        for (; first < std::min(end, count); ++first) {
          if (const Sent& sent = paths.at(path)[first]; !sent.is_doomed) gone.push_back(sent);
        }
        if (first < end) break;
        first = end + 1 + gap(random);
        end = first + 1 + length(random);
      }
      first -= count;
      end -= count;
    }
    // The slices of a scan that was never named are as good as lost.
    auto parity_left = parity_at;
    for (std::size_t at = 0, count = options.sliced ? gone.size() : 0; at < count; ++at) {
      if (gone[at].index >= shape.symbols && --parity_left.at(gone[at].scan) == 0) lose_slices(gone[at].scan);
    }
    int lacking = 0;
    for (const Sent& sent : gone)
      lacking += --copies[sent.index] == 0 && --spare[shape.block_of(sent.index)] < 0 ? 1 : 0;
    for (const Sent& sent : gone) spare[shape.block_of(sent.index)] += copies[sent.index]++ == 0 ? 1 : 0;
    gone.clear();
    lost += lacking > 0 ? 1 : 0;
  }
  return lost;
}

}  // namespace
}  // namespace framelock

int main(int argc, char** argv) {
  using namespace framelock;
  std::vector<std::size_t> sizes{600,    2500,    3750,    5500,    6900,    23'000,
                                 50'000, 250'000, 375'000, 500'000, 750'000, 2'000'000};
  Options options;
  CLI::App app{"Bytes and risk of the code"};
  app.add_option("--frame-bytes", sizes);
  app.add_option("--frames", options.frames);
  app.add_option("--paths", options.paths)->check(CLI::Range(1, 4));
  app.add_option("--dies", options.dies)->check(CLI::IsMember({"router", "path", "twin", "nothing"}));
  app.add_option("--which", options.which, "The router or path that dies");
  app.add_option("--routers", options.routers)->check(CLI::Range(1, kMostRouters));
  app.add_option("--ideal", options.ideal, "Packets for each of data")->check(CLI::Range(1.0, 4.0));
  app.add_flag("--twins", options.twins);
  app.add_flag("--sliced", options.sliced);
  app.add_flag("--rides", options.rides);
  app.add_option("--sudden-loss", options.sudden_loss)->check(CLI::Range(0.0, 0.5));
  CLI11_PARSE(app, argc, argv);
  fmt::print("frame bytes | packets for each of data: at 0.5%, 1%, twins | lost of {} at 1%: runs of 4, 30\n",
             options.frames);
  for (const std::size_t bytes : sizes) {
    const Shape shape(bytes, kSymbolBytes);
    fmt::print("{:>11} | {:.2f} {:.2f} {:.2f} | {} {}\n", bytes, bytes_ratio(options, shape, 0.005, false),
               bytes_ratio(options, shape, 0.01, false), bytes_ratio(options, shape, 0.005, true),
               frames_lost(options, shape, 0.01, 4), frames_lost(options, shape, 0.01, 30));
  }
}
