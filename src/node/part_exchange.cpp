#include "node/part_exchange.h"

#include <boost/range/iterator_range_core.hpp>

#include "node/node.h"

namespace framelock {
namespace {

constexpr std::uint64_t kPieceBytes = 128 << 10;
// Both after a round trip. A piece that is late has lost a packet, or has stood in a queue.
constexpr Duration kLateAfter = 60ms;
constexpr Duration kAskAgainAfter = 400ms;
/// Inside a site, one piece leaves while the next is asked for.
constexpr int kWidestLocalWindow = 2;
constexpr int kWidestWindow = 16;
/// Between sites, further pieces are asked for no faster than this, or this share of a stated capacity.
constexpr double kMostMbps = 50;
constexpr double kShareOfCapacity = 0.1;

std::uint64_t length_of(const PartRequest& piece) {
  return std::min(kPieceBytes, piece.part.bytes - piece.offset);
}

/// An empty part has one.
void add_pieces(PartFetch& fetch, const PartName& part) {
  for (std::uint64_t offset = 0; offset < part.bytes || offset == 0; offset += kPieceBytes)
    fetch.pieces.push_back({{part, offset}});
}

/// Pieces are asked for in order, and none is more than a window ahead of the first that is lacking.
auto first_pieces(PartFetch& fetch) {
  const auto count = std::min<std::ptrdiff_t>(kWidestWindow, std::ssize(fetch.pieces));
  return boost::make_iterator_range_n(fetch.pieces.begin(), count);
}

}  // namespace

std::shared_ptr<const PartFetch> PartExchange::fetch(MonoTime now, Id source,
                                                     const std::vector<PartName>& parts) {
  const auto fetch = std::make_shared<PartFetch>(PartFetch{.source = source, .progressed = now});
  for (const PartName& name : std::set(parts.begin(), parts.end())) {
    if (PartBytes part = shelf_.find(name)) {
      fetch->held[name] = std::move(part);
    } else {
      add_pieces(*fetch, name);
    }
  }
  if (!fetch->is_done()) sources_[source].fetches.push_back(fetch);
  return fetch;
}

bool PartExchange::on_request(MonoTime now, const Message& message) {
  const auto request = decode<PartRequest>(message.body);
  if (!request) return false;
  if (const PartBytes part = shelf_.find(request->part); part && request->offset <= part->size()) {
    std::erase_if(asked_, [&](const auto& asked) { return !shelf_.find(asked.first); });
    asked_[request->part] = now;
    const Bytes piece = Bytes(*part).subspan(request->offset, length_of(*request));
    node_.send(now, message.from, Topic::kPart, PartPiece{*request, {piece.begin(), piece.end()}},
               Haste::kRoutine);
  }
  return true;
}

MonoTime PartExchange::last_asked(const Parts& parts) const {
  MonoTime last = MonoTime::min();
  for (const auto& [name, time] : asked_) {
    if (parts.contains(name)) last = std::max(last, time);
  }
  return last;
}

bool PartExchange::on_piece(MonoTime now, const Message& message) {
  const auto come = decode<PartPiece>(message.body);
  if (!come) return false;
  Source* source = lookup(sources_, message.from);
  if (source == nullptr) return true;
  const NodeConfig* sender = lookup(node_.show().nodes, message.from);
  const int widest =
      sender != nullptr && sender->site != node_.self().site ? kWidestWindow : kWidestLocalWindow;
  const MonoTime late_if_before = now - 2 * node_.link(now, message.from).delay - kLateAfter;
  bool is_progress = false;
  for (const auto& each : source->fetches) {
    const auto fetch = each.lock();
    if (!fetch) continue;
    const auto pieces = first_pieces(*fetch);
    const auto piece = std::ranges::find(pieces, come->request, &PartFetch::Piece::request);
    if (piece == pieces.end() || piece->bytes || come->bytes.size() != length_of(piece->request)) continue;
    const bool is_late = std::exchange(piece->asked, {}).value_or(MonoTime::min()) < late_if_before;
    source->window = is_late ? 1 : std::min(source->window + 1, widest);
    piece->bytes = come->bytes;
    put_together(*fetch);
    fetch->failures = 0;
    is_progress = true;
  }
  for (const auto& each : source->fetches) {
    if (const auto fetch = each.lock(); is_progress && fetch && fetch->failures < 2) fetch->progressed = now;
  }
  return true;
}

void PartExchange::put_together(PartFetch& fetch) {
  while (!fetch.is_done() && fetch.pieces.front().bytes) {
    const PartName wanted = fetch.pieces.front().request.part;
    const Buffer& bytes = *fetch.pieces.front().bytes;
    fetch.so_far.reserve(wanted.bytes);
    fetch.namer.add(bytes);
    fetch.so_far.insert(fetch.so_far.end(), bytes.begin(), bytes.end());
    fetch.pieces.pop_front();
    if (fetch.so_far.size() < wanted.bytes) continue;
    Buffer whole = std::exchange(fetch.so_far, {});
    if (fetch.namer.finish() != wanted) {
      add_pieces(fetch, wanted);
      fetch.is_spoilt = true;
      return;
    }
    fetch.held[wanted] = std::make_shared<const Buffer>(std::move(whole));
    shelf_.put(fetch.held);
  }
}

MonoTime PartExchange::poll(MonoTime now) {
  MonoTime wake = kNever;
  for (auto& [id, source] : sources_) {
    std::erase_if(source.fetches, [](const auto& each) { return each.expired() || each.lock()->is_done(); });
    if (!source.fetches.empty()) wake = std::min(wake, ask(now, id, source));
  }
  std::erase_if(sources_, [](const auto& each) { return each.second.fetches.empty(); });
  return wake;
}

MonoTime PartExchange::ask(MonoTime now, Id id, Source& source) {
  const Duration patience = 2 * node_.link(now, id).delay + kAskAgainAfter;
  // The source may no longer have a part, so a fetch that has asked in vain lets the others go first.
  std::stable_partition(source.fetches.begin(), source.fetches.end(), [&](const auto& each) {
    PartFetch& fetch = *each.lock();
    bool has_failed = false;
    for (PartFetch::Piece& piece : first_pieces(fetch)) {
      if (!piece.asked || now < *piece.asked + patience) continue;
      piece.asked.reset();
      has_failed = true;
    }
    fetch.failures += has_failed ? 1 : 0;
    if (has_failed) source.window = 1;
    return !has_failed;
  });

  MonoTime wake = kNever;
  int on_their_way = 0;
  for (const auto& each : source.fetches) {
    for (const PartFetch::Piece& piece : first_pieces(*each.lock())) {
      if (!piece.asked) continue;
      ++on_their_way;
      wake = std::min(wake, *piece.asked + patience);
    }
  }
  for (const auto& each : source.fetches) {
    for (PartFetch::Piece& piece : first_pieces(*each.lock())) {
      if (piece.asked || piece.bytes) continue;
      if (on_their_way >= source.window) return wake;
      if (on_their_way > 0 && now < source.next_ask) return std::min(wake, source.next_ask);
      node_.keep(now, id, Attention::kSteady);
      node_.send(now, id, Topic::kPartRequest, piece.request);
      piece.asked = now;
      ++on_their_way;
      source.next_ask = now + time_for(id, length_of(piece.request));
      wake = std::min(wake, now + patience);
    }
  }
  return wake;
}

Duration PartExchange::time_for(Id source, std::uint64_t bytes) const {
  const NodeConfig* sender = lookup(node_.show().nodes, source);
  const Id here = node_.self().site;
  if (sender == nullptr || sender->site == here) return 0ns;
  double mbps = kMostMbps;
  for (const std::pair<Id, Id>& line : {std::pair(sender->site, here), {sender->site, Id{}}, {Id{}, here}}) {
    const auto* capacities = lookup(node_.show().capacities, line);
    if (capacities == nullptr) continue;
    for (const auto& [path, capacity] : *capacities) mbps = std::min(mbps, kShareOfCapacity * capacity);
  }
  return scaled(1us, 8 * static_cast<double>(bytes) / mbps);
}

}  // namespace framelock
