#include "drill/operators/player.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "drill/faults/fault_layer.h"
#include "drill/report/switch_lines.h"
#include "io/priority.h"

namespace framelock::drill {
namespace {

constexpr Duration kLongestTail = 20s;

/// When the last receiver hands on that frame.
ShowTime last_playout(const Show& show, FrameNumber frame) {
  ShowTime last;
  for (const auto& [id, output] : show.outputs) {
    const ShowTime due = show.productions.at(output.production).due(show.rate, frame);
    for (const Delivery& delivery : output.deliveries) last = std::max(last, due + delivery.window);
  }
  return last;
}

}  // namespace

Player::Player(Script script, std::vector<Login> logins, Duration patience)
    : script_(std::move(script)), patience_(patience) {
  for (Login& login : logins) lines_.push_back({std::move(login)});
  entries_.reserve(script_.cues.size());
}

Player::~Player() { stop(); }

void Player::stop() {
  presser_ = {};
  const std::scoped_lock lock(mutex_);
  stopped_ = true;
  for (Line& line : lines_) {
    give_up(line, "there was no answer by the end");
    line.socket.reset();
  }
}

void Player::give_up(Line& line, const std::string& reason) {
  for (const auto& [sequence, index] : std::exchange(line.waiting, {})) {
    entries_[index].answered = true_time();
    entries_[index].reason = reason;
    --unanswered_;
  }
}

void Player::connect(Line& line) {
  const auto on_close = [this, &line](const std::string& reason) {
    const std::scoped_lock lock(mutex_);
    if (stopped_) return;
    give_up(line, "the desk hung up: " + reason);
    line = {.login = std::move(line.login), .trouble = reason};
  };
  line.socket =
      client_.open(line.login.desk,
                   {.target = "/v1/commands", .headers = {{"authorization", "Bearer " + line.login.token}}},
                   {[this, &line](const std::string& text) { hear(line, text); }, on_close});
}

std::optional<std::string> Player::absence() {
  const std::scoped_lock lock(mutex_);
  std::optional<std::string> absence;
  for (Line& line : lines_) {
    if (!line.socket) connect(line);
    if (line.greeted || absence) continue;
    absence = fmt::format("an operator cannot reach the desk at {}:{} ({})", line.login.desk.host,
                          line.login.desk.port, line.trouble);
  }
  return absence;
}

void Player::play(ShowPtr show, ShowTime start) {
  show_ = std::move(show);
  start_ = start;
  presser_ = std::jthread([this](const std::stop_token& stop) {
    set_urgency(Urgency::kDrill);
    for (const Cue& cue : script_.cues) {
      for (Duration left; (left = start_ + cue.at - true_time()) > 0ns && !stop.stop_requested();) {
        std::this_thread::sleep_for(std::min<Duration>(left, 100ms));
      }
      if (stop.stop_requested()) return;
      press(cue);
    }
  });
}

void Player::press(const Cue& cue) {
  const std::scoped_lock lock(mutex_);
  Line& line = lines_[cue.by];
  if (!line.socket) connect(line);
  const Switch& entry = entries_.emplace_back(script_.entry(*show_, cue, true_time()));
  // A sequence number must never come twice, and a desk may already have served an earlier rehearsal.
  nlohmann::json body{{"type", cue.preview ? "preview" : "take"},
                      {"id", cue.sequence},
                      {"sender", fmt::format("{}-{}", entry.sender, start_.time_since_epoch() / 1s)},
                      {"sequence", cue.sequence},
                      {"changes", changes_by_name(*show_, cue.changes)}};
  if (entry.exact) {
    body["frame"] = *entry.exact;
  } else if (!cue.preview) {
    body["not_after"] =
        last_acceptable(show_->rate, show_->productions.at(cue.production), entry.pressed, patience_);
  }
  line.socket->send(body.dump());
  line.waiting[cue.sequence] = entries_.size() - 1;
  ++unanswered_;
  takes_ += cue.preview ? 0 : 1;
}

void Player::hear(Line& line, const std::string& text) {
  const ShowTime now = true_time();
  auto message = nlohmann::json::parse(text, nullptr, false);
  const std::scoped_lock lock(mutex_);
  if (stopped_ || !message.is_object()) return;
  if (!std::exchange(line.greeted, true)) set_urgency(Urgency::kDrill);
  const auto waiting = message["id"].is_number_unsigned()
                           ? line.waiting.extract(message["id"].get<std::size_t>())
                           : decltype(line.waiting)::node_type();
  if (!waiting) return;
  --unanswered_;
  const Cue& cue = script_.cues[waiting.mapped()];
  Switch& entry = entries_[waiting.mapped()];
  entry.answered = now;
  const bool turned_away = message["type"] == "error";
  if (const auto& reason = message[turned_away ? "error" : "reason"]; reason.is_string())
    entry.reason = reason;
  if (turned_away || message["result"] == "refused") entry.result = Result::kRefused;
  if (message["result"] != "ack" || !(cue.preview || message["frame"].is_number_integer())) return;
  entry.result = Result::kAck;
  if (cue.preview) return;
  entry.frame = message["frame"];
  ++acked_;
  last_frame_ = std::max(last_frame_, entry.frame);
}

bool Player::is_over(Duration duration) const {
  const std::scoped_lock lock(mutex_);
  const ShowTime now = true_time();
  if (now < start_ + duration) return false;
  if (now > start_ + duration + kLongestTail) return true;
  const FrameNumber last = std::max(last_frame_, show_->rate.frame_from(start_ + duration));
  return entries_.size() == script_.cues.size() && unanswered_ == 0 && now > last_playout(*show_, last + 1);
}

std::string Player::tally() const {
  const std::scoped_lock lock(mutex_);
  return fmt::format("{} of {} switches acknowledged", acked_, takes_);
}

void Player::finish(Record& record) {
  stop();
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    (script_.cues[index].preview ? record.previews : record.switches).push_back(entries_[index]);
  }
}

}  // namespace framelock::drill
