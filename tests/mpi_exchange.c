// Usage: mpi_exchange FILE
// Rank 1 sends the content of FILE to rank 0, which prints its own copy and the received one. The
// message is large enough for Open MPI to transfer it with process_vm_readv.
#include <mpi.h>
#include <stdio.h>

static char own[1 << 20], received[1 << 20];

int main(int argc, char** argv) {
  int rank = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE* file = fopen(argv[1], "r");
  if (file == NULL || fread(own, 1, sizeof(own) - 1, file) == 0) MPI_Abort(MPI_COMM_WORLD, 1);
  if (rank == 1) {
    MPI_Send(own, sizeof(own), MPI_CHAR, 0, 0, MPI_COMM_WORLD);
  } else {
    MPI_Recv(received, sizeof(received), MPI_CHAR, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    printf("%s%s", own, received);
  }
  return MPI_Finalize();
}
