#include "receiver/load_meter.h"

#include <algorithm>
#include <limits>
#include <span>

#include "wire/moderation.h"

namespace framelock {
namespace {

constexpr Duration kUsualSpell = 5s;
/// So much of a wait may be a wide-area path's own.
constexpr Duration kFarJitter = 6ms;
/// A queue that comes from nothing to this would be far longer by the end of the period.
constexpr Duration kSuddenQueue = 8ms;
constexpr double kBoundless = std::numeric_limits<double>::infinity();

}  // namespace

void LoadMeter::begin_batch(Id sender, Path path, ShowTime sent, ShowTime arrived) {
  batches_.push_back({sender, path, sent, arrived});
}

void LoadMeter::on_new_packet(const PacketHeader& header) {
  if (const Batch& batch = batches_.back(); batch.path == kLan) jitter_.add(header, batch.sent, batch.taken);
}

std::optional<LoadSample> LoadMeter::poll(ShowTime now, Duration period, Duration patience) {
  if (now >= spell_ends_) {
    spell_ends_ = now + kUsualSpell;
    for (auto& [sender, usual] : usual_) usual = {.before = usual.current};
  }
  for (Batch& batch : std::span(batches_).subspan(std::exchange(read_, batches_.size())))
    time(now, patience, batch);
  last_wait_ = !batches_.empty() && is_near(now, batches_.back()) ? batches_.back().wait() : 0ns;
  const Duration jitter = jitter_.jitter([&](Id sender) { return !is_slow(now, sender); });
  const bool is_sudden = !was_long_ && last_wait_ > kSuddenQueue + jitter && !awaits_second_sender(jitter);
  if (now < period_ends_ && !is_sudden) return std::nullopt;
  period_ends_ = (now < period_ends_ + period / 2 && !is_sudden ? period_ends_ : now) + period;
  if (batches_.empty()) return std::nullopt;
  if (is_sudden) forget_before_wait();
  std::optional<LoadSample> load;
  if (!is_near_sender_between_frames(now)) {
    load = sum_up(now, jitter);
    load->is_sudden = is_sudden;
    // A period may end just as a queue begins, which is no less sudden for that.
    const bool is_long = load->longest > kSuddenQueue / 2 + jitter;
    is_beginning_ = is_long && !was_long_ && !is_beginning_ && load->last > kSuddenQueue / 2 + jitter;
    was_long_ = is_sudden || (is_long && !is_beginning_);
  }
  last_taken_ = batches_.back().taken;
  batches_.clear();
  read_ = 0;
  return load;
}

std::span<const LoadMeter::Batch> LoadMeter::last_to_wait() const {
  const auto has_waited = [](const Batch& batch) { return batch.path != kLan || batch.wait() > kNoise; };
  return {std::find_if_not(batches_.rbegin(), batches_.rend(), has_waited).base(), batches_.end()};
}

/// One sender's queue may be at its own port. So while it grows, another's packets get time to come through.
bool LoadMeter::awaits_second_sender(Duration jitter) const {
  const std::span<const Batch> waited = last_to_wait();
  const auto is_anothers = [&](const Batch& batch) {
    return batch.path == kLan && batch.sender != waited.back().sender;
  };
  const bool has_grown = is_beginning_ || waited.front().wait() <= kSuddenQueue;
  return has_grown && last_wait_ <= 2 * kSuddenQueue + jitter && std::ranges::none_of(waited, is_anothers);
}

/// What came before a queue began was not spared by it, and says nothing of its rate.
void LoadMeter::forget_before_wait() {
  const auto first = batches_.end() - std::ssize(last_to_wait());
  const auto has_passed = [&](const Batch& batch) { return batch.sent > first->sent; };
  if (first == batches_.begin() || std::any_of(batches_.begin(), first, has_passed)) return;
  last_taken_ = std::prev(first)->taken;
  batches_.erase(batches_.begin(), first);
}

/// A queue keeps its order. So a batch that was overtaken was held up elsewhere, until the other had left.
void LoadMeter::time(ShowTime now, Duration patience, Batch& batch) {
  batch.taken = std::max(batch.taken, now - std::max(patience, InterruptModerator::kUsualHoldoff));
  Usual& usual = usual_[{batch.sender, batch.path}];
  usual.current = std::min(usual.current, batch.taken - batch.sent);
  batch.way = std::min(usual.current, usual.before);
  const bool is_far = batch.path != kLan;
  batch.queued = std::max(std::min(newest_due_, now), batch.sent + batch.way + (is_far ? kFarJitter : 0ns));
  newest_sent_ = std::max(std::min(newest_sent_, now), batch.sent);
  if (is_far) return;
  newest_due_ = batch.queued;
  ShowTime& own_newest = newest_of_[batch.sender];
  const bool is_news = batch.sent > own_newest;
  if (is_news) own_newest = batch.sent;
  if (newest_sent_ - batch.sent < kOvertaken) return;
  // A replay is overtaken too, and must not be held against its sender.
  batch.is_stale = !is_news;
  if (is_news) overtaken_[batch.sender] = now;
}

bool LoadMeter::is_slow(ShowTime now, Id sender) const {
  const auto is_recent = [&](const auto& entry) { return std::chrono::abs(now - entry.second) < kSlowFor; };
  const auto recent = std::ranges::find_if(overtaken_, is_recent);
  return recent != overtaken_.end() && recent->first == sender &&
         std::ranges::count_if(overtaken_, is_recent) == 1;
}

bool LoadMeter::is_near(ShowTime now, const Batch& batch) const {
  return batch.path == kLan && !batch.is_stale && !is_slow(now, batch.sender);
}

bool LoadMeter::is_near_sender_between_frames(ShowTime now) const {
  const auto is_sound = [&](const auto& entry) {
    return std::chrono::abs(now - entry.second) < kSlowFor && !is_slow(now, entry.first);
  };
  return std::ranges::count(batches_, kLan, &Batch::path) == 0 && std::ranges::any_of(newest_of_, is_sound);
}

LoadSample LoadMeter::sum_up(ShowTime now, Duration jitter) {
  LoadSample load{.standing = Duration::max(), .noise = kNoise + jitter};
  std::map<Id, Duration> longest;
  std::map<Path, Duration> longest_by_path;
  // Packets from another hub are timed only if no near ones came, which show a queue far better.
  const bool has_near =
      std::ranges::any_of(batches_, [&](const Batch& batch) { return is_near(now, batch); });
  std::map<Id, bool> have_all_waited;  // For each of the others.
  ShowTime busy_until = last_taken_;
  for (Batch& batch : batches_) {
    const Duration wait = batch.wait();
    const ShowTime one_ahead_left = std::exchange(busy_until, batch.taken);
    if (has_near ? !is_near(now, batch) : batch.path == kLan) {
      have_all_waited.try_emplace(batch.sender, true).first->second &= wait > kNoise;
      // A slow sender's bytes fill the queue, but it has waited there no longer than the batch before.
      if (batch.path == kLan) batch.queued = std::max(batch.queued, batch.taken - load.last);
      continue;
    }
    if (batch.path != kLan) load.way = std::max(load.way, batch.way);
    load.standing = std::min(load.standing, wait);
    load.was_idle |= batch.queued > one_ahead_left;
    load.last = wait;
    load.longest = std::max(load.longest, wait);
    longest[batch.sender] = std::max(longest[batch.sender], wait);
    longest_by_path[batch.path] = std::max(longest_by_path[batch.path], wait);
    load.senders.insert(batch.sender);
  }
  for (const auto& [sender, have_waited] : have_all_waited) {
    if (have_waited) load.senders.insert(sender);
  }
  // A queue here holds up every sender and path. If one is spared, the trouble is the others' own.
  const auto is_spared = [](const auto& entry) { return entry.second <= kNoise; };
  if (load.longest <= load.noise || std::ranges::any_of(longest, is_spared) ||
      std::ranges::any_of(longest_by_path, is_spared))
    return {.burst_rate = kBoundless, .rate = kBoundless};
  load.burst_rate = rate_beyond(load.standing);
  load.rate = rate_beyond(0ns);
  return load;
}

double LoadMeter::rate_beyond(Duration wait) const {
  double bytes = 0;
  Duration busy{};
  ShowTime last = last_taken_;
  for (const Batch& batch : batches_) {
    bytes += static_cast<double>(batch.bytes);
    if (batch.wait() <= wait + kNoise) continue;
    busy += std::max(batch.taken - std::max(last, batch.queued + wait), 0ns);
    last = std::max(last, batch.taken);
  }
  return busy > 0ns ? bytes / to_seconds(busy) : kBoundless;
}

}  // namespace framelock
