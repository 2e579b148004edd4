#include "desk/api/readings.h"

#include "wire/codec.h"

namespace framelock {
namespace {

bool mean_the_same(const Press& one, const Press& other) {
  // A named salvo means whatever the file gives it.
  return !one.salvo.empty() ||
         (one.production == other.production && encode(one.action) == encode(other.action));
}

/// A name that has gone is outside a narrow token's sight.
bool may_lack_a_name(const ApiError& error) { return error.status == 400 || error.status == 403; }

Press only_asking(Press press) {
  press.only_asks = true;
  // It is never obeyed, so the routers must not refuse it for its names, which would hide the desk's doubt.
  press.turnover.reset();
  return press;
}

/// Of all that the client wrote but the command's name and date. Never zero.
std::uint32_t words_of(const Grant& grant, std::string_view type, const Json& body) {
  std::string text = grant.name + ' ' + std::string(type);
  for (const auto& [key, value] : body.items()) {
    if (key != "sender" && key != "sequence" && key != "pressed_frame" && key != "pressed_ms")
      text += ' ' + key + value.dump();
  }
  return std::max<std::uint32_t>(XXH32(text.data(), text.size(), 0), 1);
}

class Reader {
 public:
  Reader(const DeskHandle& desk, const Grant& grant, std::string_view type, const Json& body)
      : desk_(desk), grant_(grant), type_(type), body_(body) {}

  /// It is read by the file that was in use at the press.
  Readings dated(const Press& unread) const {
    const auto& formers = desk_.former_shows();
    std::optional<Press> retry;
    std::optional<Press> outdated;
    for (auto at = formers.size(); at-- > 0;) {
      const Show& show = *formers[at].show;
      // A date is in frames of the present rate.
      if (show.rate != desk_.show()->rate) continue;
      std::optional<Press> press = read_if_possible(show);
      const FrameNumber last_frame = frame_at(show, formers[at].ended);
      if (!press) continue;
      if (*press->pressed_frame > last_frame) {
        outdated = std::move(press);
        continue;
      }
      if (*press->pressed_frame == last_frame) {
        if (press->sequence) retry = std::move(press);
        continue;
      }
      // A desk that was away got the next file late. Its client may have had either.
      const Show& next = show_after(at);
      const bool has_gap = may_have_missed_a_file(formers[at], next);
      const bool was_outdated =
          has_gap || *press->pressed_frame > show.rate.frame_at(next.applied_at + kUsualPatience);
      const std::optional<Press> rival = was_outdated ? read_if_possible(next) : std::nullopt;
      if ((rival && !mean_the_same(*press, *rival)) || (has_gap && predates_the_desk(*press)))
        return in_doubt(*std::move(press));
      if (predates_next_turnover(at, *press->pressed_frame)) press->turnover.reset();
      return read_by(show, *std::move(press));
    }
    try {
      return read_by(*desk_.show(), read(*desk_.show()));
    } catch (const ApiError& error) {
      if (retry) return predates_the_desk(*retry) ? in_doubt(*retry) : Readings{{*retry}};
      if (!may_lack_a_name(error) || !unread.sequence) throw;
      // Its first try may have gone to a desk that had yet to get the present file.
      if (outdated && !predates_the_desk(unread))
        return {{only_asking(*outdated)}, {{"reason", error.what()}}};
      if (outdated) return in_doubt(*outdated);
      // The file that could read it may be gone. With no action, the desk calls it `unknown`.
      if (predates_the_desk(unread)) return {{unread}};
      throw;
    }
  }

  /// A time in milliseconds was another frame at an earlier rate, and a first answer is kept under that.
  Readings with_earlier_rates(Readings readings, const Press& unread) const {
    if (!unread.pressed_time || !unread.sequence) return readings;
    for (const DeskHandle::FormerShow& former : desk_.former_shows()) {
      if (former.show->rate == desk_.show()->rate) continue;
      const std::optional<Press> before = read_if_possible(*former.show);
      if (!before || *before->pressed_frame > frame_at(*former.show, former.ended)) continue;
      readings.presses.push_back(only_asking(*before));
      for (Press& press : readings.presses) press.may_be_misread = true;
    }
    return readings;
  }

  /// It is read by the present file, but may be the retry of one that an earlier file read.
  Readings undated(const Press& unread) const {
    const auto read_by_former = [&](Duration life, const auto& is_wanted) -> std::optional<Press> {
      for (const DeskHandle::FormerShow& former : desk_.former_shows()) {
        if (desk_.now() >= former.ended + life) break;
        if (auto press = read_if_possible(*former.show); press && is_wanted(*press)) return press;
      }
      return std::nullopt;
    };
    Press press;
    try {
      press = read(*desk_.show());
    } catch (const ApiError& error) {
      if (!unread.sequence || !may_lack_a_name(error)) throw;
      const auto before = read_by_former(kAnswerLife, [](const Press& /*any*/) { return true; });
      if (!before) throw;
      return {{only_asking(*before)}, {{"reason", error.what()}}};
    }
    // It may have been pressed before that reload.
    if (!read_by_former(kUsualPatience, [&](const Press& before) { return !mean_the_same(before, press); }))
      return {{std::move(press)}};
    const std::string cause =
        "a reload has just given one of its names to something else; check it, and send it ";
    if (!unread.sequence) reject(type_, cause + "again");
    return {{only_asking(std::move(press))}, {{"reason", cause + "under a new number"}}};
  }

 private:
  static Readings in_doubt(Press press) {
    return {{only_asking(std::move(press))},
            {{"result", "unknown"},
             {"reason",
              "this desk cannot tell what its names meant at the press, since the show file has changed"}}};
  }

  Press read(const Show& show) const {
    const std::optional<ShowTime> time = desk_.snapshot().time;
    Press press = read_press(show, grant_, type_, body_,
                             time ? std::optional(show.rate.frame_at(*time)) : std::nullopt);
    press.words = words_of(grant_, type_, body_);
    press.turnover = show.turnover.count;
    return press;
  }

  std::optional<Press> read_if_possible(const Show& show) const try {
    return read(show);
  } catch (const ApiError&) {
    return std::nullopt;
  }

  const Show& show_after(std::size_t former) const {
    return former == 0 ? *desk_.show() : *desk_.former_shows()[former - 1].show;
  }

  /// Whether the desk has the next file to change what that former one's names mean, and it came after the
  /// press.
  bool predates_next_turnover(std::size_t former, FrameNumber pressed) const {
    for (auto at = former + 1; at-- > 0;) {
      const DeskHandle::FormerShow& before = desk_.former_shows()[at];
      if (const Show& next = show_after(at); next.turnover.count != before.show->turnover.count)
        return !may_have_missed_a_file(before, next) &&
               pressed <= desk_.show()->rate.frame_at(next.applied_at);
    }
    return false;
  }

  /// Whether the desk has skipped a file that may have passed names on since that frame.
  bool may_have_missed_names(FrameNumber pressed) const {
    for (std::size_t at = 0; at < desk_.former_shows().size(); ++at) {
      const DeskHandle::FormerShow& before = desk_.former_shows()[at];
      const Show& next = show_after(at);
      if (next.turnover.count != before.show->turnover.count && may_have_missed_a_file(before, next) &&
          pressed < desk_.show()->rate.frame_at(next.applied_at))
        return true;
    }
    return false;
  }

  /// One file may take two versions, of which a desk that keeps up may skip the first, its proposal.
  bool may_have_missed_a_file(const DeskHandle::FormerShow& former, const Show& next) const {
    const bool came_late =
        frame_at(next, former.ended) > next.rate.frame_at(next.applied_at + kUsualPatience);
    return next.version > former.show->version + (came_late ? 1 : 2);
  }

  /// It may have been pressed under a still earlier file, which this desk never had.
  Readings read_by(const Show& show, Press press) const {
    press.version = show.version;
    if (show.version > 1 && *press.pressed_frame < show.rate.frame_at(show.applied_at) &&
        (predates_the_desk(press) || may_have_missed_names(*press.pressed_frame)))
      return in_doubt(std::move(press));
    return {{std::move(press)}};
  }

  FrameNumber frame_at(const Show& show, MonoTime time) const {
    return show.rate.frame_at(desk_.best_time() - (desk_.now() - time));
  }

  bool predates_the_desk(const Press& press) const {
    return press.pressed_frame <= frame_at(*desk_.show(), desk_.started());
  }

  const DeskHandle& desk_;
  const Grant& grant_;
  std::string_view type_;
  const Json& body_;
};

}  // namespace

Readings readings_of(const DeskHandle& desk, const Grant& grant, std::string_view type, const Json& body) {
  const Reader reader(desk, grant, type, body);
  const Press unread = read_name_and_date(*desk.show(), grant, body);
  try {
    return unread.pressed_frame ? reader.with_earlier_rates(reader.dated(unread), unread)
                                : reader.undated(unread);
  } catch (const ApiError& error) {
    if (!unread.sequence || !may_lack_a_name(error) || !desk.may_lack_a_file()) throw;
    // Its first try may have gone to a desk with a later file. With no action, this one calls it `unknown`.
    return {
        {unread},
        {{"reason", std::string("this desk may lack the newest show file; by its own, ") + error.what()}}};
  }
}

void submit_in_turn(DeskHandle& desk, std::deque<Press> presses, ArrivedAt arrived,
                    std::function<void(const Answer&)> done) {
  Press first = std::move(presses.front());
  presses.pop_front();
  desk.submit(std::move(first), arrived,
              [&desk, rest = std::move(presses), arrived, done = std::move(done)](const Answer& answer) {
                if (rest.empty() || answer.reason != Reason::kForgotten) return done(answer);
                submit_in_turn(desk, rest, arrived, done);
              });
}

}  // namespace framelock
