#pragma once

#include "client/client.h"
#include "client/core/striped_consumer.h"
#include "client/stream_handle.h"
#include "runtime/latest.h"
#include "runtime/mailbox.h"

namespace seamgrid {

/// The users' side of a `ConsumerCore` or a `StripedConsumer`. It holds the unread corrections, and checks
/// each cursor.
class ConsumerHandle final : public StreamHandle {
 public:
  /// With the stream's `producer`, it opens only while that is the latest, and needs it only until then.
  ConsumerHandle(std::shared_ptr<ClientState> client, const StreamRecord& record,
                 std::shared_ptr<const Model> model, std::function<void()> on_readable,
                 std::optional<GridShape> grid, bool waits = false, ProducerHandle* producer = nullptr);
  ~ConsumerHandle() override;

  /// Waits until it has fenced earlier consumers and found the cursor. False on a timeout.
  bool wait_until_open(Duration timeout);
  /// See `ConsumerCore::read_from`.
  void read_from(const Position& position);
  /// The notes (rounds/notes.h) of one or more batches, from the one that holds round `from`. That round must
  /// have been read, and not confirmed.
  wire::Notes read_notes(Round from);

  // As in `Consumer`.

  const Model& model() const { return *model_; }
  Rule rule() const { return rule_; }
  roundlog::SavedCursor saved();
  std::optional<CorrectionBatch> read(Duration timeout);
  /// What has come already. It tells of no error, which waits for a `read`.
  std::optional<CorrectionBatch> read_ahead();
  bool finished();
  size_t most_state() const { return striped_ ? kMaxStripedCursorState : kMaxCursorState; }
  /// See `SavedCursor::is_bare`.
  void confirm(Cursor cursor, bool is_bare);
  bool flush(Duration timeout);

  /// Differs for any two streams, of any clusters.
  uint64_t stream_identity() const { return stream_identity_; }
  /// Throws `Error` if the stream has failed.
  void check_alive();
  /// See `ConsumerCore::Status::obstacle`.
  std::string obstacle();

 private:
  // These two need the lock.
  std::optional<CorrectionBatch> take_unread();
  void count_confirm();

  struct Status : ConsumerCore::Status {
    std::string failure;
  };

  // These two are called on the loop.
  void publish();
  decltype(auto) with_core(const auto& use) { return striped_ ? use(*striped_) : use(*core_); }

  Unsaved unsaved() override;

  const std::shared_ptr<const Model> model_;
  const Rule rule_;
  const uint64_t stream_identity_;
  const bool waits_;
  ProducerHandle* const producer_;
  /// Invariant: corrections come here before any status that counts them.
  Mailbox<CorrectionBatch> unread_;
  Latest<Status> status_;

  // The loop's.
  const std::function<void()> on_readable_;
  std::unique_ptr<ConsumerCore> core_;  ///< It has either this or the next.
  std::unique_ptr<StripedConsumer> striped_;
  bool told_end_ = false;
  uint64_t saved_confirms_ = 0;

  // The users'.
  Position read_until_;  ///< The end of the last batch that was read.
  Position confirmed_;
  uint64_t confirms_ = 0;
  bool told_break_ = false;
  int64_t freed_ = 0;  ///< By reading, and not yet given back to the nodes as credit.
};

}  // namespace seamgrid
